# t101. The provisional range of a move outlives the process that could withdraw it

**Found by:** an independent tester, from a limit that the design states.

**Symptom:** A tenant moved while every request took 1.5 s to reach the store, and its new owner restarted before a fast answer. No clock was wrong, but timestamps just after the last commit were refused permanently.

**Cause:** Only the new owner's process has the [reading of the former owner's clock](j20-range-found-after-a-move.md). It is tied to that process's monotonic clock, so storing it would not help.

**Open:** The former owner could withdraw the range after its own fast answer. That needs a rule for two nodes that settle one range, and fails if that node has stopped too.

**Test:** `TestMoveOnASlowStoreLeavesTimestampsExactAfterARestartOfTheNewOwner` is expected to fail.
