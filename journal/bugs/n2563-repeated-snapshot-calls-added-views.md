# n2563. Each refused `snapshot` call of a fork added a view

**Found by.** An independent tester, in the fix of n2372.

**Symptom.** A client repeated `snapshot` 30 times on a fork that did not fit its node. Then 11 of 12 updates of a 10 MB table failed, and after a drain the fork had 61 generations (P12, B13).

**Cause.** The call committed its generation before it met the lack of space. Each generation's view keeps its own copy of the pages that change, and the next owner uploads a snapshot for each.

**Fix.** While an earlier call's snapshot is pending, the call first waits for hydration, and commits nothing if that is refused. Cost: such a call's generation starts after the hydration.

**Test.** `TestRepeatedSnapshotCallWithoutDiskSpaceAddsNoGeneration` in `test/lifecycle`.
