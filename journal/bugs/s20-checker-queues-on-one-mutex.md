# s20. All clusters of a campaign queued on one mutex of the checker

**Found by.** The [long fault campaign](../long-campaign-after-the-fixes.md), with eight clusters in one process.

**Symptom.** Clusters reached 31 and 59 of 77 faults. In the first 30 s the median restore took 3.1 s and an export 3.1 s, but a restore that failed took 0.2 s. Before it damages data, the schedule restores every unexplained txid; it injected nothing for up to three minutes.

**Cause.** The checker opened a SQLite connection for each file that it inspected. Each maps and unmaps its memory under the one mutex of `golang.org/x/sys/unix`, which had 99% of the delay in a mutex profile. `ad6a748` has the same code, but its campaign ran each cluster on its own machine.

**Fix.** The checker attaches each file to a reused connection, and closes that only after an error. The checks and hashes are the same. With 1 and 64 goroutines on a loaded machine, inspections of a small file went from 1,700 and 1,900 a second to 3,500 and 7,700, in one run each.

**Test.** `TestVisitFileReusesItsConnections` and `TestInspectFileKeepsNothingOfAnEarlierFile`.
