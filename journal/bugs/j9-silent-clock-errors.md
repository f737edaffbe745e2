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
| The owner's machine is paused with its clocks, commits, and crashes before the store answers | Each answer of a log replica carries its time. If that is ahead, the owner logs the bound before it acknowledges the commit, and asks the store before the next pack | 9 bytes in each answer, and a second group commit after a pause. It needs format 3 |
| The paused owner crashes before the acknowledgement, and the recovery keeps the commit | A request waits for a replica's answer before it takes the write lock or runs `COMMIT`, so the commit's own log entry has the bound | A round trip without fsync in each such request; an interactive `COMMIT` holds the write lock during it. An owner without replicas refuses a write with `unavailable`, instead of logging it and giving `outcome_unknown` |
| A reader of the store asks between the upload of the first pack after a pause and that of its [range](n653-packs-precede-their-range.md) | An answer of the store follows the entries of each pack before its upload. Further requests start after 0.3 s and 0.9 s, and any status counts | A HEAD and its round trip for each pack with new entries. A backlog needs one in all |

The last two fixes were measured together, with one client and the emulator's S3 latency, in three alternating runs on an overloaded machine. The median lag of a single commit rose from 73–91 ms to 117–136 ms. The median write took 1.8–2.4 ms before and 2.0–2.1 ms after, so its round trip was below the noise. Throughput was not measured.

A replica cannot make that comparison itself: to it, a late time in a message equals a delayed message, so it would refuse timestamps after faults of the network alone. The same rules out a bound from the replica's receipt time, and a frame that only the owner's disk holds has none. A closed time that trails the last answer would need no HEAD, but readers of every release take every time before a published commit as closed.

**Two cases stayed open at first.** In them no remaining clock or object differs from a run without a clock fault. P3 requires an answer in that run, and P6 requires commits without the store, so no fix seemed to exist.

- The owner and the replica that confirms the commit are both paused with their clocks, or there is no replica. The owner crashes before it has stored the range, and the node that seals the log has a correct clock. That equals a commit, a slow upload, a crash and a downtime.
- Every clock, including the store's, is wrong by the same amount: after a step while the node was down, or after a step back whose correction no running node sees. That equals correct clocks.

The first is now closed by a refusal, which P3 allows since format 5. The second is assumption A2 if the machines were off. Both are in [A seal depends only on its stream](../seal-depends-only-on-its-stream.md).

**If only the processes were stopped,** the uptime shows the step. A node saves the kernel's boot id and its own time less the uptime. If no clock that the next process finds plausible continues that time, it records a jump, as a running node would. It keeps the old value during the period that a step back repeats, so a second restart finds the step again. A running node also holds commit times at its closed time in that period, which a new process does not, so every commit in it now gets the range of a wrong jump. The saved value casts no vote: it would have changed which clock a starting node follows, and only the ranges were missing. Test: `TestStepOfEveryClockBetweenTwoProcessesOfOneBootSelectsNoOtherCommit`.

An answer shows only a pause that is longer than its own delay. [A later answer](n652-slow-answer-hides-a-pause.md) gives a shorter one its range.

**Test:** `test/lifecycle/{pause,suspension,uncertain_time,closed_time}_test.go`, `log/nodelog/commit_time_test.go`. `TestReadingOfTheStoreClockKeepsTheLagUnderTwoSeconds` covers a store with 200 ms of latency, and a refused or hung HEAD. `TestPauseAndCrashBeforeTheStoreAnswersSelectNoOtherCommit` covers the first of the two cases.
