# Replaying a seed exactly

## Problem

A seed of the [whole-node simulation](whole-node-simulation.md) fixed the plan, but not the order of goroutines. Two failures in 20,032 seeds could not be reproduced, and a fix could not be confirmed.

## Options

A study with a throwaway prototype measured these on Go 1.26.8:

| Option | Seeds with identical traces |
|-|-|
| `testing/synctest` alone | 0 of 24 |
| Seeded `select`, timers and random values | 2 of 24 |
| Also fixed map hashes, no preemption and no collector | 10 of 12 |
| One running goroutine, without fixed map hashes | 0 of 24 |
| One running goroutine, seeded values, fixed hashes, simulated time in mutexes | 100 of 100 |

Rewriting the service around an event loop was not tried: it would not cover `net/http` and the AWS SDK.

The last row is built, as an overlay that a Go program generates from the installed source. Committing patched copies would tie the project to one patch release, and `make test` stays independent of both.

## Design

One goroutine of the bubble is active. It stays so through preemption, collection and system calls. The others wait in a list, at a position that the seed draws: a quarter of the seeds prefer the front, a quarter the back, and the rest insert anywhere. A seed also draws how often a goroutine yields before a lock: never, or 1, 2 or 4 times in 16.

A wait for a mutex counts as idle. Without that, simulated time stops as soon as one goroutine sleeps in an fsync while another wants its lock. So file calls take time only with the overlay.

## What failed

- One of 20 seeds hung. A goroutine leaves its bubble while it assists the collector. If it yielded then, it was deactivated and queued nowhere. It now stays active.
- Almost every seed crashed once compaction used `iter.Pull2`: a coroutine that exits has no goroutine to deactivate.
- `make test-replay` therefore varies `GOGC` between its three runs, and runs in CI.
- With the name directory, 4 of 20 seeds diverged on a busy machine. Its gossip is the first `select` with two timers, which the runtime adds to the heap in the order of their channels' addresses. The overlay now uses the seeded poll order. A log of every draw, timer and heap size found that. Two guesses before it changed nothing: drawing a timer's tie-breaker only once, which was dropped, and disabling the runtime's early end of heap cleaning at a stack scan, which stays because it also depends on real time.

## Result

20 of 20 seeds gave identical traces in three runs on a busy machine. A failing trace from another machine replayed line for line. arm64 and `-race` were not tried.
