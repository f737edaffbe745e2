# When a generation ends

**Problem.** The worst point of a history must restore within 3 times the time of its snapshot plus 1 s, without a snapshot of a small busy tenant every few seconds.

**Options.** The usual rule, a snapshot once the log outgrows the database, would snapshot a 2 MiB tenant at 2,000 txn/s and 272 B a transaction every 4 s (calculated, not run). It also ignores merged sections, which make most of a small tenant's history free to skip.

**Choice.** The cost of a point is the cost of the merged sections before it plus the history of its own segment, in equivalent snapshot bytes. A generation ends when the worst point exceeds 1.5 times the database size plus 384 MiB. A merge stops at half that budget, so merging cannot create one expensive point.

**Measurement.** `go test ./internal/compaction -run '^$' -bench ReplayBudget -benchtime 1x -count 3 -cpu 8`. In-memory store, output on tmpfs, four uniformly random 48-byte changes a transaction, on a shared 32-core EPYC whose load average was about 200 at the start.

| Database | Transactions a generation | At 2,000 txn/s | Snapshot alone | Worst point | Limit |
|-|-|-|-|-|-|
| 2 MiB | 9,555,000 | 80 min | 0.003, 0.003, 0.002 s | 0.65, 0.59, 0.68 s | 1.01 s |
| 32 MiB | 390,000 | 3.3 min | 0.026, 0.028, 0.029 s | 0.18, 0.20, 0.23 s | 1.08 s |
| 1 GiB | 1,625,000 | 14 min | 0.80, 1.00, 1.38 s | 1.99, 2.70, 3.47 s | 3.4, 4.0, 5.2 s |

Only these constants were tried. The benchmark has no store latency, no uncompacted tail and only level-1 segments, so it checks the CPU model and not the whole target.
