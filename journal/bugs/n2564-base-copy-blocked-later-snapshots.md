# n2564. The waiting copy of a fork's base blocked its later snapshots

**Found by.** An independent tester, in the fix of n2371.

**Symptom.** A fork fitted its node once but not twice. After 20 resets, 20 undo snapshots stayed pending, their views filled the disk, and 8 of 40 calls failed (B13).

**Cause.** The job always took the oldest pending snapshot.

**Fix.** A base whose copy has lacked space comes last. Cost: the first later snapshot can wait for the job's retry delay of up to 32 s.

**Test.** `TestBaseCopyWithoutDiskSpaceBlocksNoLaterSnapshot` in `test/lifecycle`.
