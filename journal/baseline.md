# Baseline

The tag `baseline` is commit `58b27a85821acf9d0c69d450e6f580b8f8b59a06`: the first on which the main job, the real-process tests and `bilberry bench` all ran. Log replicas were built at the same time as the first path, so the baseline already has them.

One run of `bilberry bench` (50 tenants, one of 1 GB at 2,000 txn/s, 60 s, profile `s3`). The 32-core machine was shared with other test runs, at a load average of 11 to 56, so latency and CPU are pessimistic.

| Measure | Baseline |
|-|-|
| Acknowledged | 2,515 txn/s, 100% |
| Sampled restores | 68 of 68 exact |
| Headline lag | 0.835 s |
| Commit latency of the busy tenant, p50 / p99 / p99.9 | 2.7 / 38.5 / 154 ms |
| Write requests | 4.8/s |
| Bytes per transaction, all levels (upper levels projected) | 1,475 |
| Backup CPU per transaction, three nodes | 790 µs |
| Dollars per million commits | 0.032 |

## Total against the baseline

`bilberry bench` at full size, alternating, on a 32-core virtual machine that ran nothing else. Its host was contended during the first three runs, which shows in their latency. Every commit was acknowledged and every sampled restore was exact.

| | `baseline` | `8fbbe5c` |
|-|-|-|
| Seconds that the virtual cores waited for the host | 49, 196, 5 | 141, 1, 4 |
| Lag, s | 0.55, 0.55, 0.64 | 0.58, 0.54, 0.53 |
| Write requests/s | 4.9, 4.9, 4.7 | 4.8, 4.8, 4.8 |
| Uploaded B/txn, all levels | 1,551, 1,555, 1,463 | 1,032, 1,022, 1,021 |
| Backup CPU, µs/txn | 833, 763, 795 | 416, 305, 324 |
| Commit p50, ms | 2.1, 3.5, 1.9 | 6.9, 5.2, 5.3 |
| Commit p99, ms | 18, 89, 6.7 | 146, 10, 11 |
| Commit p99.9, ms | 29, 148, 14 | 284, 16, 80 |
| Dollars per million commits | 0.0333, 0.0325, 0.0319 | 0.0268, 0.0253, 0.0255 |

By the medians, backup CPU fell 59%, bytes 34% and cost 22%, and median latency rose by 3 ms. A change in lag is not shown. [Commit path](commit-path.md) has each change's share.
