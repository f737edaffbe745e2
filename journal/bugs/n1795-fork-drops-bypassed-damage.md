# n1795. A fork did not report the damage that it bypassed

**Found by:** an independent tester, from another tester's lead.

**Symptom.** A small fork was restored past its source's missing snapshot. The source stayed `protected` and was not repaired (P8, C11).

**Cause.** Only a failed restore of a fork's base was reported.

**Fix.** The bypassed objects are reported too, in the background, so the fork does not wait.

**Test.** `TestSourceRepairsASnapshotThatTheRestoreOfAForkHasBypassed` in `test/lifecycle`.
