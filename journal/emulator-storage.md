# Emulator storage and request rate

## Problem

A fleet of 400 nodes makes up to 2,400 writes a second and leaves millions of objects, and a restore reads several GB/s. The emulator must not be the bottleneck, and tests kill it and expect it back at once.

## Layout

| Option | Outcome |
|-|-|
| One file per key, in a directory tree | Not built. Keys are not valid paths, and totals need a scan at start-up. |
| An in-memory tree with a journal | Not built. It needs its own format and compaction, and start-up time and memory grow with the object count. |
| Content in files with random names, the index in bbolt | Chosen. With 1,000,000 empty objects on tmpfs a write took 115 µs, and reopening and listing 1,000 keys took 7 ms (`BenchmarkManyObjects`, one run). |

ETags are xxh3-128 of the content, so that equal content has equal ETags as in S3. A crash between moving a file and updating the index leaves that file unreferenced; nothing collects it.

Writes are not fsynced by default. In a development cluster the emulator shares a disk with the nodes, and its fsyncs would add to their commit latency, which a real store does not. That cost has not been measured. `--sync` is for tests that cut the power of the emulator's machine.

## Request rate

PUTs of 4 KiB a second over 16 connections, client in the same process, on a 32-core machine with a load average near 30. Each pair of rows was run alternately.

| Staging directories | GOGC | Runs |
|-|-|-|
| 1 | 100 | 2,900, 2,700, 2,800 |
| 32 | 100 | 2,900, 2,500, 3,300 |
| 1 | 1000 | 6,600, 7,000, 7,900 |
| 32 | 1000 | 7,000, 8,900, 6,400 |

Wrong guess: the profile showed 14% of the CPU in file creation, which suggested contention on the one staging directory. Splitting it gained nothing measurable, and tmpfs gained little (4,200 against 3,700). The limit was the garbage collector: the live heap is small, so it ran very often. `bilberry emulator` sets GOGC to 1000. In one run, GETs went from 5,100 to 24,700 a second. The split stays because it mirrors the layout of the stored files.

## Scaling out

The client shards keys by hash over several endpoints. A proxy in front of the shards would carry every byte and become the bottleneck. The cost is one LIST per shard, one batch delete per shard, and prefix limits that each shard counts separately.

## Capacity

One emulator with profile `none`, client in the same process, on a 32-core AMD EPYC virtual machine with other load. Writes end in the page cache. Run `make bench-store`.

| Workload | 1 connection | 16 connections |
|-|-|-|
| PUT of 8 MiB | 0.65 to 0.87 GB/s | 4.0 to 6.1 GB/s |
| GET of 8 MiB | 0.95 to 1.04 GB/s | 5.9 to 11.1 GB/s |
| PUT of 4 KiB | | 6,400 to 10,400 a second |

## Rules in detail

It implements path-style PUT, GET, HEAD, DELETE, batch delete, listings and multipart uploads, and returns 501 for the rest. It validates conditions, checksums and Signature Version 4, except chunk signatures. Every bucket name exists. Objects survive a crash of the process, and with `--sync` a power loss. It accepts the key in `--credentials-file` or in the AWS variables; with neither, it accepts any request and listens only on loopback. `emulator.NewInProcess` runs it in memory for Go tests.

A prefix is a key's first element, as in a bucket that S3 has not split yet, so a cluster under `s3://BUCKET/PREFIX` has one. `--partition-depth N` takes N elements, and 0 all but the last.

To scale out, start N emulators with `--shard-count N`, and repeat `endpoint=` in the store URL. Clients distribute keys by hash, so the endpoints' number and order must not change. Each shard enforces an N-th of the prefix limits, and a listing counts N times.

| Call | Body or result |
|-|-|
| `PUT /_emulator/faults` | `{"seed": 1, "rules": [{"fault": "abort", "probability": 0.1, "method": "PUT", "key_contains": "/packs/", "client": "node-1", "delay_ms": 0}]}` replaces the rules. Only `fault` is required. The first rule that fires wins. |
| `POST /_emulator/damage` | `{"key", "action", "offset"}`. `key` is relative to the bucket. The actions are listed below. `offset` defaults to half the size. |
| `GET /_emulator/stats` | `requests` by method, `bytes_received`, `bytes_sent`, `bytes_stored` and `object_count`; the same by key kind in `kinds`; traffic by node in `clients`; `faults` and `throttled` counts. Failed requests count, and a batch delete counts once. |
