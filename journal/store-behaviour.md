# Connections, KMS errors and foreign keys

## Connections of a small restore

A restore probes 32 pack slots at once, and a new process opened a connection for each. Many restores a second exhausted a machine's ports.

- Probing fewer slots was rejected unbuilt: the wide probe also finds the packs after a run of lost ones.
- Lower concurrency was rejected unbuilt: it adds round trips to every fork and failover.
- Pacing dials by 2 ms each, and 20 ms at most (commit `c1ca730`), cut 12 to 27 connections to 4 to 7 on an emulator without latency. On profile `s3` a request outlasts that delay, so a restore still opened 32, and the ports ran out again. It was removed.
- The command now reads a database below 64 MiB with six connections. A read that waits 300 ms ends that limit, for a long tail or a slow store. Five alternating restores on profile `s3` opened 6 to 8 connections instead of 32, and took 492 to 550 ms instead of 351 to 491. Larger databases and nodes have no limit.

## KMS errors

Control rounds took a key that failed for some objects for damage, which starts repairs and lists ranges as lost. A denied, disabled or throttled key can be mended, so it is now `unavailable`. The cost: a restore no longer takes another path around such an object. A HEAD response has no error code, so a GET explains a refused one. A first version sent that GET after an outdated signature too, and the signing clock then never converged.

## Void packs

Each sweep after an epoch's first starts where the previous one ended, so it passes an hour of delete markers instead of all. A write that lands behind that point, later than the grace period, stays until the next epoch.

## Replica copies still reserve no disk space

A 400 MB transaction filled a member's 320 MiB disk, and 90 of 383 commits of that member's own tenant were refused. Refusing frames at `min_free_disk_bytes` was not built. If both members did so, the owner's commits would wait, including the deletions that free space. A member must first know that another one is acknowledging.
