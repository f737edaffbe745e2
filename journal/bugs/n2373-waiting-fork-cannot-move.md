# n2373. A fork that waited for space could not move after a restore

**Found by.** An independent tester, in the wait that the fix of n2155 added.

**Symptom.** A fork's snapshot waited for disk space, and the fork was restored in place. A move, which is the documented remedy, then hung (O7).

**Cause.** A move first uploads the undo snapshot, which waits for hydration.

**Fix.** The move omits an undo snapshot for which the node has no space. The restore has proved that point from the store, and its view is retired with the files, as after a failover. The point then has no snapshot of its own.

**Test.** `TestRestoredForkWithoutDiskSpaceMovesAndKeepsItsUndoPoint` in `test/lifecycle`.
