# What catches a planted bug

The first 13 bugs came from the simulation's own author, so they could not show its blind spots. 27 more were chosen from the product code and committed before any test was read. None was dropped or weakened afterwards.

| | All 40 | The 27 |
|-|-|-|
| Caught by the listed packages' tests at c677c7a | 33 | 20 |
| With the tests that were then added | 40 | 27 |
| Caught by seeds 1 to 500 at 09720c5 | **24** | 14 |

**The simulation misses its target of nine in ten**, so a whole `make test-mutations` failed until it had [a list of expected misses](scenario-replay.md).

| Bug | Package tests, at first | First catching seed |
|-|-|-|
| acknowledgement-before-owner-fsync | caught | 5 |
| acknowledgement-before-replica-fsync | caught | 3 |
| acknowledgement-by-learner | caught | **missed** |
| acknowledgement-during-owner-fsync | caught | 9 |
| acknowledgement-failed-fsync-trusted | caught | 65 |
| acknowledgement-late-replica-ignored | caught | 20 |
| acknowledgement-no-log-fsync | caught | 1 |
| acknowledgement-of-discarded-commit | caught | 2 |
| acknowledgement-of-previous-txid | caught | 2 |
| availability-epoch-without-copies | caught | **missed** |
| availability-stop-as-member | caught | 39 |
| deletion-files-without-proof | caught | 32 |
| deletion-garbage-without-reading-replacement | caught | **missed** |
| deletion-log-without-reading-segments | caught | **missed** |
| deletion-no-checkpoint-fsync | caught | 1 |
| deletion-node-setting-shortens-retention | caught | 3 |
| deletion-pending-snapshot-swept | caught | 72 |
| deletion-relocated-log-not-fsynced | caught | **missed** |
| pin-first-txid-of-segment-not-held | caught | 4 |
| pin-held-objects-swept | caught | 4 |
| pin-released-after-store-error | **survived**; now `TestHeldObjectsOutlastASweepAndAnUnreadableForkManifest` | 127 |
| pin-released-without-reading-snapshot | caught | **missed** |
| publication-claim-forgets-closed-time | **survived**; now `TestFailoverAfterAClockCorrectionCommitsAboveTheClosedTime` | **missed** |
| publication-commit-before-closed-time | caught | 29 |
| publication-rolled-back-index-trusted | caught | **missed** |
| publication-segment-not-read-back | caught | 40 |
| publication-taken-slot-accepted | caught | 119 |
| publication-time-closed-before-scan | caught | 23 |
| restore-beyond-closed-time | caught | 2 |
| restore-excludes-commit-at-timestamp | caught | **missed** |
| restore-in-place-confirms-undo-txid | **survived**; now `TestInPlaceRestoreIsAcknowledgedOnlyAfterTheFsyncOfAReplica` | **missed** |
| restore-sealed-stream-hides-new-owner | **survived**; now `TestTimeSinceASealIncludesTheCommitsOfALaterOwner` | **missed** |
| restore-suspension-mislabels-commits | caught | 166 |
| sparse-checkpoint-before-state-file | caught | 4 |
| sparse-kept-pages-not-fsynced | caught | 1 |
| sparse-owner-loses-retired-copy | caught | **missed** |
| sparse-truncated-pages-not-fetched | **survived**; now `TestHydrationOverwritesNoPageThatWasTruncatedAndWrittenAgain` | **missed** |
| standby-compared-by-txid | **survived**; now `TestReplayRefusesAnotherHistoryAtTheSameTxid` | **missed** |
| standby-delayed-request-detaches-owner | **survived**; now `TestDelayedFollowRequestIsRefusedBeforeItTouchesTheLog` | **missed** |
| standby-overwrites-former-copy | caught | **missed** |

## False catches

- A flaky test was reported as catching one bug. A test must now fail twice with the bug, and pass without it.
- Seed 344 fails without any bug, and does not count. The other 499 pass.
- A bug shifts the schedule, which can uncover an unrelated failure. The harness counts that as a catch; the table does not. That concerns `acknowledgement-by-learner` (seeds 64, 308), `deletion-log-without-reading-segments` (64, 308, 335), `publication-rolled-back-index-trusted` and `restore-in-place-confirms-undo-txid` (246), and `sparse-truncated-pages-not-fetched` (292). They were judged by their kind, and not diagnosed. In 64 and 335 a log recovery waits for an operator.

## Why the simulation misses

These are guesses from the code, not measurements. Many missed bugs remove a second check, which matters only if one particular object is damaged within a short window. Others need a delayed peer call, a nearly full disk under sparse files, or txid-major history. Only the `restore` command resolves times after a seal, so the simulation never runs that code. Faults aimed at those windows should gain more than further seeds.
