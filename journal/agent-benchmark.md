# The agent beside Litestream

[Performance](release-figures.md#the-agent) has the figures. The agent meets its targets for lag, WAL size and a transaction's p99, and misses that for CPU: 0.7 of Litestream's.

## Where the CPU goes

A profile of `bilberry bench agent`, on a busy machine, gave capture 39% (patches 13%, `pread` 10%), the Go scheduler 16%, uploads 14%, garbage collection 7% and polling 6%.

| Option | µs a transaction | Result |
|-|-|-|
| Every core, and a batch every 100 ms | 193, 209 and 212 | The start |
| **At most 4 cores** | 171, 181 and 195 | Chosen. These ran alternately with the first row, on an idle machine. |

The next rows are single runs of 8 s, side by side at a load of over 100, so they compare only with each other.

| Cores; batch interval | Agent; nodes, µs | Result |
|-|-|-|
| 24; 100 ms | 110; 235 | |
| 24; 400 ms | 95; 164 | Not measured on an idle machine. A lost machine would lose up to 0.3 s more. It is the next thing to try. |
| 2; 400 ms | 72; 165 | A few writers without pauses could outrun two cores. |
| The same with `GOGC=400` | 76; 178 | No gain, and 129 MB instead of 73 |

Three more alternating rounds, with `--size-scale 0.03 --duration 10s` at a load of 90 to 240:

| Batch interval; capture interval | Agent, µs | Nodes, µs | Lag, s |
|-|-|-|-|
| **100 ms; 10 ms** | 163, 116, 161 | 383, 269, 378 | 0.56, 0.91, 0.55 |
| 250 ms; 10 ms | 138, 157, 147 | 261, 307, 286 | 0.89, 0.74, 0.83 |
| 250 ms; 30 ms | 118, 153, 148 | 227, 306, 295 | 0.96, 0.68, 0.73 |

The load moves the result more than the intervals do. A longer batch may save a tenth, where the target needs a third, and it adds to what a lost machine loses. So both stay. No single part of the profile is large enough: the target needs capture and scheduling to shrink together.

Not tried: a quiet file frees its buffers and watches its WAL 100 ms after each commit, which a file with a few commits a second pays for almost every time.

## Two latencies

The time from `BEGIN` to the end of `COMMIT` hides the queue behind a checkpoint, and the time from the schedule is mostly that queue. Both are reported. Beside Litestream a transaction takes 0.46 ms, so one connection barely sustains 2,000 a second, and its queue reaches a second.

Beside the agent, the p99 from the schedule is 4 ms above that without backup, and the target is 0.5 ms. The likely cause, which is not measured, is the order that keeps commits safe: the spool is synced before the WAL may restart, on the disk that the checkpoint is syncing, and a late agent costs a second checkpoint. A spool on another disk is the thing to try.
