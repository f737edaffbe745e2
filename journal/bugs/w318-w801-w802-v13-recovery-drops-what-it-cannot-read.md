# w318, w801, w802, v13. Recovery drops what it cannot read

**Found by:** an independent tester.

**Symptom:** One missing, truncated or briefly unreadable object ended a tenant as `live` at an early txid, with exit code 0 and no key in any output. The mirrored pieces behind it were deleted, and a fork of a later point became a tombstone. An object with wrong content and the right size went unnoticed.

**Cause:** The walk discarded the damage that ended it, `EndHistoryAt` dropped the later segments, and a fork behind the last state was taken for one that was created too late. Only sizes were compared.

**Fix:** The plan reads content, and records each object that costs a point. The command stops unless it has `--accept-loss`. What lies behind the object is kept and located, and `verify` fills the gap when it returns. A fork is never made absent. [The design](../recovery-and-move-keep-everything.md) has the rest.

**Cost:** Recovery reads each latest database once, and all of a copy. A recovery from an incomplete bucket needs a flag. A fork that was created after the last copied commit of its source is `damaged`, and holds its name until it is deleted. Of v13, two limits remain, since a copy has no record of them: a deletion that the copy lacks is undone, and a tenant of which the listing has no key is not found.

**Tests:** `TestOneUnusableObjectCostsNoPointUnlessTheReportNamesIt`, `TestSegmentThatReturnsAfterARecoveryRestoresItsPointsMarksAndForks`, `TestMirroredCommitsThatReturnAfterARecoveryRestore`.
