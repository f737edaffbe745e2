# v8, v9, v10. A lost name, an emptied bucket and a short redirect

**Found by:** independent testers, and a review of the assumptions. All three are **open**, and have tests that are expected to fail.

| Id | Symptom | Why it is not fixed | Test |
|-|-|-|-|
| v8 | An acknowledged tenant without a commit is deleted after [its name is lost and taken](../two-round-creation.md#a-name-that-is-lost-before-its-holder-is-stored). | A marker on the owner's disk would not reach the node that claims the tenant. A replicated entry changes the log, the packs and the index, and only turns the deletion into a displacement. It was not built. | `TestPendingForkWhoseLostNameIsReusedStaysRestorable` |
| v9 | An empty disk [founds a second cluster](../cluster-record.md#an-empty-disk-in-an-emptied-bucket) in an emptied bucket. | That node knows no peer, and sees the same as in a new bucket. Only a founding command could tell them apart, and every documented first start would then wait for ever. | `TestClusterThatMissedTheFoundingDelayLosesNoCommit` |
| v10 | Packs go to a copy of the bucket between two index writes. | See below. | `TestSyncConfirmsNoPackThatWentToACopyOfTheBucket` |

A redirect can end between a PUT and any read of an anchor that follows it, so that read only shortens the window.
