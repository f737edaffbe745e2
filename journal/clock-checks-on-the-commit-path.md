# Clock checks on the commit path

## Problem

Two guards against [a pause of the clocks](bugs/j9-silent-clock-errors.md) had raised backup CPU by half: a round trip to both replicas in every write, and a HEAD before every pack, whose 404 was repeated as a GET. In a profile of `one-server`, writing the replication messages alone took 7% of the owner.

## Changes

**Narrow rounds.** A round asks the member that answered first, with one request in flight. The other is asked after 2 ms of silence, and frames do not carry the round to it, since that costs it a reply.

**One round for each group.** A recovery may keep any frame that has left memory, so the bound of a pause must precede those frames. A group starts with a time-error entry of fixed size, which is filled in after the answer. It also gets a jump that has corrected the clock since the group's first commit. A padded varint keeps the entry readable by format 3. A write still waits for a round of its own if no replica has answered for 20 ms, so that it is refused without effect. In the first 20 ms of a partition its outcome is now unknown.

| Option | Why not |
|-|-|
| No round: a member's receipt time checks the commit | A delayed message equals a pause, so a network fault and one crash would refuse timestamps. |
| Append the bound after the group | A torn write can keep the commits without it. |
| End the epoch when an answer shows a pause | Commits must not fail for a clock fault. |

**A deadline on the pack.** Its PUT is presigned to expire 1.1 s after the node's time, rounded down to a second. After a refusal the pack is encoded again with its ranges. An earlier request may have landed, so either version counts in the slot. Packs then follow a GET for 30 s, and always while a clock is in doubt. A probe at the start requires the expiry within its second, the condition and the checksum. MinIO and SeaweedFS pass it; S3 is untested. Writing the ranges to the index instead would keep the pack unchanged, but a reader could have the old index and the new pack.

**Hedges and interval.** Model of the `s3` profile, 30,000 windows of 10 s:

| Interval; hedges, ms | Lag p99, s | Pack PUT/s |
|-|-|-|
| 250; 150, 225, after a HEAD | 0.618 | 4.2 |
| The same without the HEAD | 0.573 | 4.2 |
| 250; 135, 154, 173 | 0.518 | 4.7 |
| 250; 115, 131, 147 | 0.497 | 5.3 |
| **225; 135, 154, 173** | 0.493 | 5.2 |
| 200; 155, 177, 199 | 0.489 | 5.4 |

**Nodes that tenants have left** wrote about 0.8 PUT/s each, for heartbeats and for flushes before cleanups. They no longer write those. This step and the smaller watermark were not measured alone.

## Measurements

Three alternating runs on 32 cores, with the scenarios side by side on separate cores. Every sampled restore was exact. "Now" includes other work on requests.

| | 0.4 | Now | Target |
|-|-|-|-|
| `one-server --size-scale 0.1 --duration 20s`: lag, s | 0.505, 0.548, 0.509 | 0.414, 0.527, 0.504 | 0.5 |
| Backup CPU, µs/txn | 455, 532, 481 | 294, 286, 274 | 200 |
| Commit p99, ms | 9.5, 12.8, 9.3 | 10.6, 10.3, 10.7 | 9 |
| Writes a second | 6.2–6.5 | 6.7–7.0 | |
| Reads a second | 10.6 | 4.0, 7.2, 3.1 | |
| Dollars per million commits | 0.027–0.028 | 0.025–0.026 | 0.022 |
| `clients --patterns saturated --cores 2`: txn/s | 9,993, 7,432, 8,849 | 8,045, 8,978, 9,612 | 1.5x |
| Both replicas there, µs/txn | 49–57 | 21–28 | |

Each step alone, by switching it off. In µs a transaction, for the owner and for both replicas:

| `clients --patterns` | All changes | Wide rounds | A round for each write |
|-|-|-|-|
| `open-loop` | 366–460; 64–79 | 390–470; 78–92 | 446–545; 125–143 |
| `read-heavy`, with 19 queries each | 2,685–3,348; 267–331 | 3,377–3,515; 583–623 | 3,005–3,300; 312–354 |

The run with 7.2 reads a second must have used the GET; whether after a refusal or a failed probe was not recorded. Runs of 20 s cannot show the lag over an hour.

**What remains,** in one profile on a busy machine, in µs a transaction: the owner's scheduler 60, capture 38, three fsyncs 35, compression 14, and the owner's socket writes to replicas 10.

**Wrong guess.** The SDK ignores a signer that is set for one call. The requests were signed as before and never expired, which the probe reported.
