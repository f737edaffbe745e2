# n2682. A base that was lost after its fork's repair was not listed

**Found by.** An independent tester, in the fix of n2565.

**Symptom.** A fork fitted its node once but not twice, and was repaired while its base was intact. Then its source lost a chunk. The base no longer restored, but `lost` stayed empty and each `verify` gave `backlog_full` (P8, C13).

**Cause.** The base was read once for each repair, and a repaired fork starts no other repair for its source's damage.

**Fix.** It is also read after each scrub or `verify`. Cost: that read. Until then `restorable` omits those points, as before.

**Test.** `TestBaseLostAfterARepairIsListedWithoutDiskSpaceForItsCopy` in `test/lifecycle`.
