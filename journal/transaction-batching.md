# CPU time of a transaction at saturation

## Problem

At saturation the profile is flat, and SQLite takes twice as long across 50 databases as on one. A prototype executor, with a queue for each tenant and a worker for each core, had saved 17 to 26%. But a long statement, a held write lock, a cold disk or a remote page would each block a worker, and each needs a handoff, with its own timeouts and cancellation.

## Yielding in place of workers

Go runs a woken goroutine next on the same core. So the write lock already runs its waiters back to back, if there are any. There were none, because each request ran to its end. On a saturated node the first writer now yields while other requests keep arriving at their locks. Every statement stays on its own goroutine, under the time slicer.

Both were built and switched every 0.3 s in one process, under `bilberry bench clients --patterns saturated`. The table has the median CPU time per transaction against neither, in each of three runs. The host took 3 to 58% of the CPU time.

| | 2 cores | 8 cores |
|-|-|-|
| Yield while requests arrive (chosen) | 0.96, 0.88, 0.84 | 0.97, 0.96, 0.95 |
| Workers, without any handoff | 0.87, 0.84, 0.74 | 0.91, 0.93, 0.94 |

On a busy machine, a single yield gave 0.96, two 0.86 and 0.93, and five 0.94. There the chosen form and the workers looked equal, at 0.89 and 0.88, and that decided it. The later runs above show that workers save a further 5 to 12% on two cores, perhaps through their warm stacks. That gain is still available, less the cost of the handoffs.

## Timeouts

Each statement had a timer, a child context and a cancellation callback, and each connection a timer for its heap. One monitor now polls all running statements every 10 ms. The prototype of this had saved 5 to 9%; the final form was not measured alone. The wait for durability keeps its timer, which is 1.2% of the profile.

The regression between the first two releases was not bisected.

## The time slicer

Long statements may use every core after a second without a short statement or a write. A commit of over 512 KiB keeps its slot, where it used to encode its pages on the spare cores. The overload scenario `BulkWrites` was not run again.

## Total

Three runs of 6 s each, with `--size-scale 0.1`. The machine's speed changed by up to half between consecutive runs.

| txn/s | `8b00272` | HTTP | WebSocket |
|-|-|-|-|
| 2 cores | 7,492, 6,199, 6,114 | 8,801, 6,909, 7,048 | 8,884, 13,576, 9,936 |
| 8 cores | 15,039 (47% stolen), 28,980, 34,634 | 27,108, 29,184, 32,571 | 31,433, 32,271, 35,986 |

**That misses the targets of 1.5 and 1.7 times.** The compaction that follows fell from 65 to 75 µs a transaction to 35 to 39 in the same runs, probably through page-major layers.

What remains over HTTP on 8 cores: SQLite with its page store and the commit 33%, the rest of the engine 10%, writing the response 8%, the wait for durability 4%, reading the request 4%, and JSON 3%. Allocation is 6% across these. No function but `memmove` exceeds 2.5%.
