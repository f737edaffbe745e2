# n2683. Resets of a fork that waits for hydration space fill its disk share

**Found by.** An independent tester, from a lead of n2563. It also occurs without that fix.

**Symptom.** A fork of 310 MB got `backlog_full` for `snapshot` on a 300 MiB disk. Of 25 updates of a 10 MB table and 25 resets, 5 were then refused, with 234 MiB in use and 27 snapshots pending (B13, C19). Without the `snapshot` call none was, with 27 MiB. After a move, every sampled txid restored exactly.

**Cause.** The call ends the sharing, so each reset adds an undo snapshot. None can be uploaded before the hydration, and each one's view keeps its own copy of the pages that change.

**Open.** No fix was tried. A view may be the only intact copy of its undo point, so it cannot be dropped without the proof that the backup has that state.

**Test.** `TestResetsOfAForkWithoutHydrationSpaceLeaveSpaceForItsWrites` in `test/lifecycle`, expected to fail.
