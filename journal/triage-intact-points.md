# Failing seeds in which an intact point did not restore

Nine seeds of two campaigns reported `intact_point_failed`. None restored wrong data: each was a refusal with the wrong code or key. No rule of the simulation changed.

| Seed | Cause | Result |
|-|-|-|
| 9214, 15767, 16453, 1926, 2403 | With a retention of 40 s, the point of an in-place restore, a reset or past SQL expired between its resolution and a page read. | `point_expired`, by the fix of [seed 13169](triage-expiry.md). |
| 17418 | A byte of a new fork's sparse state flipped before the fork had a manifest. The rebuild named that manifest as missing. | An unknown outcome, by the fix of [seed 13550](triage-expiry.md). |
| 7256, 16904 | Both copies of an abandoned stream's index were rolled back before the next owner had compacted the tail. A restore named the intact manifest. | It names the index of the former owner. |
| 9417 | Every clock was 60 s ahead when a loss was accepted, so the gap covered the next minute. A timestamp in that minute was reported as lost, although its commit was intact. | `timestamp_uncertain`, with candidates that span the gap. |

The last two fixes have tests in `internal/backup/restore/loss_test.go` that failed first.

A seed that passes on a later commit proves little, because its schedule differs. So the four fixes were applied to `2095613`, where seven of the seeds repeat their traces up to the first changed result, and then pass. Seeds 15767 and 16904 diverge earlier, so their diagnoses rest on the original traces.

## A later campaign

The same fixes were applied to `a4f1fe5`, on which it ran.

| Seed | Cause | Result |
|-|-|-|
| 138 (variants 2 and 11), 7303, 1399 | Expiry during a page read. | They pass. Seed 1399 diverges early. |
| 18 (variant 2), 2253, 4613, 9679, 15791 | The manifest was named for a former owner's index. | They pass. |
| 9417 | A timestamp follows the gap, but its uncertainty reaches back into it. | `timestamp_uncertain`, with a test that failed first. |
| 18078 | An accepted loss took the source txids from which two forks start. The status of the one examined lists all its txids as lost, and timestamps after the loss fail. | Not fixed. The refusal is right; probably the listed time range ends too early. |

## Open

- Nothing restores the rolled-back index of an abandoned stream. In seed 7256 txids 6 to 16 were recorded as lost for a while, and restored again by the end. In seed 16904 the status listed txid 155 as restorable, though with `protected` false, while it failed.
- The status still lists the whole time range of a gap that a fast clock extended.
- `PlanPages` can still report `object_missing` if the point of a new fork expires in its source during the call. This was read in the code, and no seed shows it.
