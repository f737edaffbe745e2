# Sharing the cores among tenants

## Problem

With 128 scanning clients on each of four databases and 2 cores, a neighbour's commit took 9 s and the node was fenced. Goroutines have no priorities, so each step of a commit or a heartbeat waited behind 512 runnable statements.

## Design

A limit on running statements is not enough: one statement would keep its slot for 30 s. A statement must yield. The binding has no progress callback, but it calls `Err` on the interrupt context for each row and each 1,000 instructions, so that context polls the scheduler. So do page reads and temporary file writes, because `count(*)` and a sort are single instructions.

A short statement takes no slot, lock or clock reading. With a slot for each, two cores would have run all SQL on one, and lookups of an uncached database would not overlap on the disk. Both are reasoned, not measured.

## Steps

`TestScans` in `test/overload`, one run of 30 s each, on a machine with a load average of about 100. Other processes took up to 0.2 of the node's cores.

| `four_tenants` | Scans completed | Node memory | Neighbour's p99 | Lag |
|-|-|-|-|-|
| Equal time for tenants, round robin within each | **0** | 1,314 MB | 48 ms | 0.54 s |
| Half of the turns for one statement until it ends | 91, and 2,338 refused for memory | 1,089 MB | 47 ms | 0.48 s |
| At most 32 long statements in progress, newest waiter first | 127 | 416 MB | **730 ms** | 0.59 s |
| No connection after a timeout, bounded charge for a slice; the cores were otherwise idle | 176 | 415 MB | 17 ms | 0.48 s |

**Wrong guess.** Round robin looked fair, but 512 scans of 0.2 s then advance together and all reach the timeout. Arrival order fails in the same way in a queue that never drains: each statement starts just before its timeout.

**Wrong guess.** Starting the newest waiter after one second starved the oldest although all could have finished: of 200 clients that repeat a 20 ms query, 94 timed out. The queue is now in arrival order, and skips only a statement that has used three quarters of its time. With 150 such clients on two cores of a busy machine, none of 998 timed out and the longest took 4.9 s. `TestQueueThatNeverDrainsStillFinishesTasks` keeps the gain under real overload.

The 730 ms came with the third step. By the code, the queued statements that timed out together each went on to open a connection outside the scheduler. They no longer do.

**Not solved:** with the 512 clients on 64 tenants (`many_tenants`), p99 was 124 ms, with a median of 4.7 ms, no error and a lag of 0.44 s. The untested guess is the start, when each tenant may open two connections without a slot.

## Statements that cannot yield

A quadratic `LIKE` is one instruction that reads no page. Each tenant may run as many as there are cores, so four tenants filled both of the runtime's processors.

| `one_instruction` | Neighbour's p50 | p99 | Lag |
|-|-|-|-|
| `GOMAXPROCS` of 2 | 177 ms | 341 ms | 0.98 s |
| Fixed at 16, as an experiment | 13 ms | 79 ms | 0.42 s |
| One more for each such statement, after 0.2 s | 14 ms | 224 ms | 0.60 s |

A fixed higher value would change the collector and every pool for all loads, so the node adds one processor for each such statement while it runs. **That misses the target of 50 ms.** Two options were not built. Aborting a statement that has not polled for 100 ms would also abort correct ones on a starved machine. Lowering a thread's priority needs the statement locked to its thread, and cannot be undone without privileges.

## Cost for short statements

`BenchmarkPipeline` in `server/hrana` on 2 shared cores, alternating, in µs for a request:

| | Without a scheduler | With one |
|-|-|-|
| Point read | 10.7, 9.8, 9.4 | 11.7, 10.8, 10.4 |
| Write transaction | 42.0, 41.2, 42.8 | 40.2, 42.2, 39.6 |

The read was 1 µs slower in each pair, of the 200 µs that a request costs a real node. A profile puts only 0.9% of the read in `Poll`, so most of that difference is unexplained. Allocations are equal. Statements over about 0.5 ms lose a quarter of the cores, or one of two.

## Rules in detail

A statement that runs for more than about 0.5 ms needs a slot. A node has slots for three quarters of its cores, rounded down, and at least one. The other cores stay free for short statements, the log and heartbeats, unless the node has had no short statement and no write for a second. The commit of over 512 KiB needs a slot too. `bilberry_resource_reserved{resource="cpu"}` shows the slots in use.

Tenants get equal time, in slices of 2 ms, however many statements each runs. A fork made with an owner token shares its source's time. Snapshots and verifications that a client requests count as one more tenant.

Within a tenant, four queues take turns: the holder of the write lock, new statements, a few long ones that run to their end, and the other long ones. While over 32 long ones are in progress, new reads wait, in arrival order; one that has used three quarters of its time limit gives way. So a tenant that asks for more than its share still completes some statements, and the rest fail with `SQLITE_INTERRUPT`.

Nothing can suspend a statement inside one long instruction, such as a quadratic `LIKE`. A tenant runs about as many of those as the node has cores, and its other reads wait. The node raises `GOMAXPROCS` by their number, so that the kernel shares the cores, but the neighbours' commits are slower until they end.
