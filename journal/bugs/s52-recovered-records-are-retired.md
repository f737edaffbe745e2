# s52. A returning disk retired the records of a recovered gap

**Found by:** an independent tester, as a lead.

**Symptom.** A former owner kept records in `retired/` that only an operator removes, although the backup had them again.

**Cause.** Every record in a gap counted as missing from the backup.

**Fix.** They are dropped if the last one is on the recovered branch and their segments have just been read. Cost: those reads.

**Test.** `TestDiskThatReturnsAfterTheRecoveryOfAGapRetiresNoRecords`.
