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

Not tried: a quiet file frees its buffers and watches its WAL 100 ms after each commit, which a file with a few commits a second pays for almost every time.

## Two latencies

The time from `BEGIN` to the end of `COMMIT` hides the queue behind a checkpoint, and the time from the schedule is mostly that queue. Both are reported. Beside Litestream a transaction takes 0.46 ms, so one connection barely sustains 2,000 a second, and its queue reaches a second.
