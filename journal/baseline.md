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
