# e624. An owner refused to start after a rollback of its index

**Found by:** an independent tester

**Symptom.** The index was put back past collected packs. The owner exited because the store looked like an outdated copy, and its peers waited for it. `bilberry restore` returned an older txid than the published one without an error.

**Cause.** The check of the store compared only the index's mark. A recovery asked no copy for frames below its released offset, although the files still had them. A reader stopped at the first long run of absent slots.

**Fix.** At an unchanged `store_url`, a stored pack at or above the recorded mark proves that the store is current. A recovery asks every copy that reaches an offset. A reader lists the packs if [some above the mark may be collected](n604-restore-stops-after-a-kept-pack.md), and then fails with the first missing pack. The packs that the one at the mark does not confirm are kept with it, since a seal would take their empty slots. If every log has discarded the collected range too, the stream still needs its newest index back, or `accept-loss`: nothing tells a collected pack from a lost one. C7 allows that, since both copies of the index are affected: "the tenant stops, files kept". In a run with 40 MB of commits between the two index versions, the restore failed with the pack's key, and after `accept-loss` the tenant had every row and the gap began above its last txid.

**Test.** `TestIndexRolledBackPastCollectedPacksIsSealedFromTheLog` in `test/lifecycle`; `TestReaderOfARolledBackIndexDoesNotStopAtCollectedPacks` and `TestSealOfARolledBackIndexFollowsPacksThatWereUploadedConcurrently` in `internal/log/stream`.
