# How the benchmark measures

All figures here are from single small runs on a shared 32-core host with a load average of 20 to 300. They
justify the method and are not results.

## Record first, compute afterwards

A commit's lag is unknown when it is acknowledged, and fault scenarios ask different questions of the same run.
The generator therefore keeps every attempt and every new position, and package `measure` evaluates them with
no I/O. Shards exchange each tenant's window maxima and not percentiles, so a merged p99 is exact.

## Generator cost

Requests are serialized into a pooled buffer and written directly to a pooled connection. The whole generator,
with polling and export hashing, used 0.53 to 0.58 cores at 2,500 txn/s, and 0.74 at 3,700 txn/s over 10,000
connections. `http.Transport` was not measured. Shards divide the fleet by owner, because division by tenant
would make every generator poll every node 50 times a second.

The first version sent forks to a random node, and after one node of five was killed 6 of 30 forks failed only
because they chose it. Calls now move to another node if no connection can be established.

## Litestream's position

Its txids are capture batches. Polling LIST would add the emulator's latency to its lag and our requests to its
count. A proxy reads the WAL salt and range from each level-0 header, and the writer reads the same two values
from the WAL index after each commit.

With a 250 ms interval, Litestream f5caac0 showed 18 and 28 s of lag for the busy tenant, against 1.4 and 1.5 s
with its defaults. The first guess was a wrong position mapping. Its local directory showed 16 level-0 files a
second, more than one upload at a time can carry at 70 ms each. Neither interval is always the better baseline,
so both are reported.

## Backup CPU

SQL and backup share a process, so a CPU profile divides the process's time. Whatever is not recognized as SQL or
its HTTP counts as backup, the Go scheduler and collector included (190 of 699 µs per transaction in one run).
That overstates backup CPU, and renaming a background function cannot improve it.

## Litestream's initial copies

The load starts after the initial copies at levels 0, 1 and 9. Commit f5caac0 sometimes uploads only the one at
level 9, and the benchmark then waited until its timeout. It now waits at most 10 s for level 0 after the snapshots.
