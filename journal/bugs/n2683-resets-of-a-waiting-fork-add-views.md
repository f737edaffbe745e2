# n2683. Resets of a fork that waits for hydration space fill its disk share

**Found by.** An independent tester, from a lead of n2563. It also occurs without that fix.

**Symptom.** A fork of 310 MB got `backlog_full` for `snapshot` on a 300 MiB disk. Of 25 updates of a 10 MB table and 25 resets, 5 were then refused, with 234 MiB in use and 27 snapshots pending (B13, C19). Without the `snapshot` call none was, with 27 MiB. After a move, every sampled txid restored exactly.

**Cause.** The call ends the sharing, so each reset adds an undo snapshot. None can be uploaded before the hydration, and each one's view keeps its own copy of the pages that change.

**Fix.** While the hydration is refused its space, a restore or reset starts no generation, exactly as in a shared fork. It still restores the replaced state from the store before it overwrites it, so no view is dropped without that proof: none is made.

Reserving the hydration's space before `snapshot` ends the sharing was the other option. It would have left the same pile of views after the other three ends of sharing (damage, replay cost and making the fork permanent), which cannot be refused, and would have withdrawn the documented retry of a refused snapshot.

**Test.** `TestResetsOfAForkWithoutHydrationSpaceLeaveSpaceForItsWrites` in `test/lifecycle`.
