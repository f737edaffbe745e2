# n1102. The times after a gap's last recovered commit stayed lost

**Found by:** an independent tester

**Symptom.** A pack returned after `accept-loss`, and every published txid restored again. The seconds between the last commit and the former `backup_time` still failed with `object_missing` (C3, C13).

**Cause.** The recovery of [e613](e613-accepted-loss-deletes-intact-packs.md) began the lost times at that commit, because the gap did not record the closed time.

**Fix.** A gap with published txids records `closed_time` (format 3), and its lost times begin after it once all of them are recovered.

**Test.** `TestRecoveredGapRestoresTheClosedTimesAfterItsLastCommit` in `test/lifecycle`.
