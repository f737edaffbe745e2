# j9. Clock faults after which a timestamp silently selects a later commit

**Found by:** reading, and the simulation.

**Symptom:** A timestamp selected a commit that was really made after it.

| Cause | Fix | Cost |
|-|-|-|
| Format 1 cannot log an error bound, so a crash lost it | The range is stored before the commit is logged | Until every node is upgraded, a commit with an uncertain time fails after 5 s of a store outage |
| A sealer discarded a bound that was too large, although a suspension could lie within a forward step | It shortens the bound to its own time | After a step and a crash, the seconds until the recovery are refused |
| After a jump back, commits keep the last closed time, and were recorded only as possibly late | They get a range and a logged bound for the time since the jump | More refusals in that period |
| A single node that started with the store behind took the store's time as certain | Its own clock stays plausible until a third decides | A single node whose clock is ahead at its start has uncertain times, as with one that is behind |
| A restart during a deletion or move lowered the tenant's closed time | The new ownership takes the stream's closed time | None |

**Still open:** In two cases no remaining clock or object differs from a run without a fault, so only a refusal of correct timestamps could cover them.

- A pause stops the owner's wall clock. It commits, and crashes before the store answers. The node that seals the log has a correct clock. That equals a commit, a crash and a downtime. A fix needs a store round trip inside every commit, or a refusal of the downtime after every crash.
- Every clock, including the store's, is behind by the same amount: after a step while the node was down, or after a step back whose correction no running node sees. That equals correct clocks.

**Test:** `test/lifecycle/{suspension,uncertain_time,closed_time}_test.go`, `log/nodelog/commit_time_test.go`. `TestClockErrorThatNoRemainingClockShowsSelectsNoOtherCommit` is expected to fail.
