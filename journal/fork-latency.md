# Fork and create: serial store round trips

## Problem

A 10 MB fork took a median of 0.71 s to its first acknowledged write; the target is 0.5 s. In profile `s3` a PUT averages 78 ms, and a read of both copies of a record about 40 ms.

| Step | Before | Now |
|-|-|-|
| The entry node finds the source's owner, if it has no cached route | 2 reads | 2 reads |
| The fork's node finds that owner again | 2 reads | The request names it |
| Resolve the point; check the name | 1 read | The owner's log resolves a recent point; the check overlaps the restore |
| Restore, beside the pin's 2 or 3 PUTs | The longer of the two; the restore resolved the point again | 1 read, decoding and fsync. The pin also overlaps the manifest |
| Manifest | 2 PUTs | 2 PUTs |
| Name | 1 read, 2 PUTs | 2 PUTs |

The roofline of this order is 4 PUTs and the slowest of the restore's parallel reads: 0.38 s, or 0.46 s with an uncached route.

## Measurements

`bilberry bench fork` with a shortened load phase, on an otherwise idle 32-core guest, alternating runs, in seconds. Two thirds of these forks have an uncached route. The changes within a row were not timed separately.

| Change | p50 before | p50 after | p99 before | p99 after |
|-|-|-|-|-|
| Resolve from the log, overlap the name check and pin, bind without a read (`--duration 10s`) | 0.718, 0.701, 0.719 | 0.625, 0.601, 0.603 | 1.13, 0.98, 0.99 | 0.86, 0.86, 0.89 |
| Name the owner in the request, decode chunks while the log loads (`--duration 5s --warm-up 1s --tenants 80`) | 0.591, 0.584, 0.586 | **0.506, 0.509, 0.515** | 1.04, 0.95, 1.06 | **0.84, 0.86, 0.79** |

We predicted 0.46 s for the first row. Timing each step showed the second lookup of the owner, which we had not counted.

Forks of one source also queued for its manifest, which takes about six changes a second. At 20 forks/s through the CLI, on a busy machine, the median was 6.1 s and the maximum 10.9 s. One write now commits every waiting pin: 0.73 s and 1.05 s (one run each). In the same runs `bilberry tenant create` went from a median of 0.68 s to 0.52 s.

## Choice

A manifest can now exist before its pin. The name is still bound after both: recovery repeats the pin of an unnamed fork, and deletes the fork if its point has expired.

The median misses the target by 1 to 3%. We did not build two further overlaps:

- The name beside the manifest would save 0.15 s. A name without a manifest would then be a normal state, which could not be told from a destroyed manifest.
- The manifest beside the restore would save about 0.1 s. A failed restore would leave a tenant that recovery can neither finish nor snapshot.

## Lazy forks

The safety work added a holder and a pending name, and the path grew to four reads and six writes. It also still copied the whole database. A fork now starts on a sparse file, and three steps have left the serial path:

| Change | Why it is safe |
|-|-|
| The holder is read beside the binding | Both are only an early check; the bind decides |
| `pending_name` is cleared, and the holder written, after the reply | Recovery repeats the pin and the bind, and both are idempotent. An import has data of its own, so it still waits. |
| The base's indexes are read beside the manifest's writes | The name is bound only afterwards. On damage the nameless tenant is deleted, and expires after a minute. |

The first lazy version loaded the indexes before any write. Timing each step showed 250 ms for that, where we had assumed one read.

Three nodes on one 32-core machine with profile `s3`. **The machine's load average was 76 to 138**, so only the differences mean much. The variants of each round ran at the same time. Medians in seconds:

| Variant | Create, 30 a run | `bench point-in-time --size 10MB`: fork to first write, 15 a run, every node restarted before each |
|-|-|-|
| Previous release | 0.72, 0.77, 0.74 | 1.03, 0.89, 0.93 |
| All three changes | **0.50, 0.52, 0.49** | **0.62, 0.61, 0.56** |
| Without the parallel holder read | 0.53, 0.50, 0.52 | not measured |
| Without the late clearing | 0.71, 0.74, 0.71 | 0.80, 0.90, 0.83 |
| Without the overlap of the indexes | not affected | 0.74, 0.70, 0.62 |

The holder's gain is within the noise. The fork misses its target of 0.5 s in these runs; two thirds of them also need two reads for an uncached route. At 700 MB the only run had a load average of 280, and gave 1.7 s with a maximum of 6.2 s.

Not built:

- The pin beside the check of the name. The pin's own read then stops being the second serial one, which we estimate at 20 ms. But every request for a name in use would write a pin and a fence.
- Displacing a pending tenant that has lost its name, instead of deleting it. Every interrupted creation that its client repeats would stay for ever. A deletion is wrong only after a crash just after the reply, the loss of both copies of the binding, and the reuse of the name. The tenant then has no commit, and stays restorable for its retention.

The late clearing exposed a fault: recovery found a fork's source by name, and took a reused name for a lost source. That would have deleted an acknowledged fork. It now finds the source by id.

A pin used to compact a long tail before it returned. It now only requests that compaction.
