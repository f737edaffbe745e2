# w318, w801, w802, v13. Recovery drops what it cannot read

**Found by:** an independent tester.

**Symptom:** One missing, truncated or briefly unreadable object ended a tenant as `live` at an early txid, with exit code 0 and no key in any output. The mirrored pieces behind it were deleted, and a fork of a later point became a tombstone. An object with wrong content and the right size went unnoticed.

**Cause:** The walk discarded the damage that ended it, `EndHistoryAt` dropped the later segments, and a fork behind the last state was taken for one that was created too late. Only sizes were compared.

**Fix:** The plan reads content, and records each object that costs a point. The command stops unless it has `--accept-loss`. What lies behind the object is kept and located, and `verify` fills the gap when it returns. A fork is never made absent. [The design](../recovery-and-move-keep-everything.md) has the rest.

**Cost:** Recovery reads each latest database once, and all of a copy. A recovery from an incomplete bucket needs a flag. A fork that was created after the last copied commit of its source is `damaged`, and holds its name until it is deleted. Of v13, two limits remain, since a copy has no record of them: a deletion that the copy lacks is undone, and a tenant of which the listing has no key is not found.

**Reproducers:** Those of w802 and u2 expect exit code 0 from `--force` alone, and so fail in their setup. A reviewer who did not write the change found that expectation wrong, not the product. Each bucket lacks commits that it has a record of: w802's source ends before its only segment, and u2's copy at txid 21 of 22. Exit code 0 without a stop is the symptom of w318, and a tenant that has taken writes on the earlier state cannot be merged with the returning commits. Neither reproducer is about that exit code. With `--accept-loss` and unchanged assertions both pass, and w802's fork restores its 30 rows once the segment is back.

**Tests:** `TestOneUnusableObjectCostsNoPointUnlessTheReportNamesIt`, `TestSegmentThatReturnsAfterARecoveryRestoresItsPointsMarksAndForks`, `TestMirroredCommitsThatReturnAfterARecoveryRestore`.
