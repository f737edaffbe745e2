# Trade-offs of the write path

Each alternative ran end to end in `bilberry bench --duration 30s`: 50 tenants, 2,500 txn/s, profile `s3`. Cells list three alternating runs. Every sampled restore was exact.

The 32-core machine had a load average of 60 to 300. Requests, bytes and dollars hardly depend on that. Latency and lag do, and some runs were so starved that up to 6% of commits were refused. A 30 s run has no compaction of the small tenants, which adds about 0.7 write requests/s (calculated).

## Layout and encoding

`--size-scale 0.1`, on tmpfs. Each experiment is a commit that the next one reverts.

| | Packs of patches (chosen) | One object per tenant, `eda2b93` | Full pages, `bf5ed44` |
|-|-|-|-|
| Lag, s | 0.46, 0.47, 0.47 | 2.60, 2.47, 2.11 | 1.04, 1.58, 1.32 |
| Write requests/s | 4.7, 4.6, 4.7 | 151, 151, 152 | 18, 16, 16 |
| Uploaded B/txn, all levels | 953, 952, 963 | 4,497, 4,510, 4,499 | 18,380, 16,910, 17,531 |
| Retained B/txn | 502, 501, 499 | 493, 492, 492 | 7,936, 7,845, 7,810 |
| Backup CPU, µs/txn | 363, 315, 325 | 464, 417, 415 | 1,087, 1,153, 1,123 |
| Dollars per million commits | 0.025, 0.025, 0.025 | 0.316, 0.318, 0.318 | 0.233, 0.227, 0.227 |

The per-tenant build uploads each piece as an unhedged segment and publishes it with the next, otherwise empty, pack. Its requests and dollars are those of the layout. Its lag and uploaded bytes are worse than the layout needs: a design without the shared pack and index would save the second PUT and the references.

## Acknowledgement

`--size-scale 0.05`, all log copies on one shared disk.

| | Owner and one replica (default) | `acknowledge=store` | `log_replicas=0` |
|-|-|-|-|
| Commit p50, ms | 106, 14, 23 | 144, 227, 130 | 6, 17, 6 |
| Commit p99, ms | 1,270, 148, 1,217 | 322, 831, 328 | 22, 466, 14 |
| Lag, s | 0.65, 0.62, 0.67 | 0.04, 0.15, 0.02 | 0.48, 0.59, 0.44 |
| Write requests/s | 4.7, 5.0, 4.9 | 18.7, 17.5, 18.5 | 4.8, 4.7, 4.7 |
| Backup CPU, µs/txn | 279, 296, 302 | 353, 301, 472 | 247, 215, 277 |
| Dollars per million commits | 0.024, 0.025, 0.024 | 0.053, 0.050, 0.054 | 0.023, 0.023, 0.024 |
| An acknowledged write survives | One lost disk | Any lost disks | No lost disk |

The default's runs met the worst contention. On an idle machine its p50 was 5.5 ms and its p99 10.5 ms ([commit path](commit-path.md)). Replicas add about 5% to the cost. Waiting for the store doubles it and adds over 100 ms to each commit, so it is a setting.

## Pack interval and hedging

`--size-scale 0.05`, on tmpfs; the default row is from the first table. The headline is in effect the slowest pack of a run, so three runs cannot show its tail. The last column is a model: 3,000 simulated minutes, with the profile's latency distribution and 14 to 34 ms for transfer and polling.

| Interval | Hedges after | Lag, s | Write requests/s | Dollars per million | Modelled minutes above 0.6 s |
|-|-|-|-|-|-|
| 125 ms | 150, 225 ms | 0.95, 0.65, 0.54 (all starved) | 9.3, 9.2, 9.3 | 0.033 | |
| 250 ms | Never | 0.51, 0.78, 0.49 | 4.5, 4.5, 4.5 | 0.023 | 72% |
| 250 ms | 150 ms | | | | 2.7% |
| **250 ms** | **150, 225 ms** | 0.46, 0.47, 0.47 | 4.7, 4.6, 4.7 | 0.025 | 0.8% |
| 250 ms | 100, 150 ms | 0.51, 0.51, 0.54 | 5.6, 5.6, 5.6 | 0.026 | 0.03% |
| 1 s | 150, 225 ms | 1.29, 1.38, 1.24 | 1.5, 1.6, 1.5 | 0.018 | |

Earlier hedges or a shorter interval would exceed 6 write requests/s once compaction is included.
