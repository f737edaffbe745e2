# Scenarios that replay, and jobs that a test can pause

Thirteen tests had raced their own setup (s8, s9, s12, s14, s80, s163, s192, s230, s233, s234), most of them with a background repair, checkpoint or failover. Three already ran under simulated time, which fixes the clock but not the order of goroutines.

## Replay

| Option | Result |
|-|-|
| Fix each race when CI meets it | What was done so far. Two clean CI runs in a row failed this way. |
| The test binary builds its own replay binary | Plain `go test` would replay too, but a test would run the compiler, and have to merge the overlay of a planted bug with its own. |
| **A make target builds `test/lifecycle` with the simulation's overlay** | Chosen. Each scenario seeds the scheduler and `crypto/rand`, and runs with `GOMAXPROCS=1`. |

Two things needed a change. Temporary names now come from the seed, so each process has its own `TMPDIR`. And `cryptotest` refuses a parallel parent, which three tests had. A test compares two traces of one seed, and one of another. The suite took 440 s on 8 of 32 busy cores.

The real-time tests of `server/node` and the fault tests of `test/cluster` have not moved onto this fixture, and can still race.

## Pausing jobs

`task.Runner` travels in the node's context. Passing it through `node.Environment` would have added a field to about ten option structs. Periodic loops of a node use `task.Repeat`, and the backup's planner runs each job through `RunJob`. Without a runner, as in production, a loop costs one context lookup at its start, and a job one atomic load. Retry loops, checkpoints and the steps of a failover are not named jobs.

## Planted bugs

`make test-mutations` required the simulation to catch nine bugs in ten. It caught 24 of 40, so the target always failed, and nobody noticed that two anchors no longer applied. Each missed bug now says so in its file, and `make test` checks the anchors.
