# n1660. Damage that an open past point met was not reported after two moves

**Found by:** an independent tester.

**Symptom:** A past point stayed open while its tenant moved away and back. A query then failed with `object_missing`, but the tenant stayed `protected` and was not repaired (C11).

**Cause:** The open point kept the callbacks of the tenant as it was loaded before the moves.

**Fix:** An open point is keyed by the loaded tenant too, so it is opened again. Cost: the earlier one stays open for up to a minute after its last stream. [n1852](n1852-running-read-reports-to-former-owner.md) covers a request that is running during a move.

**Test:** `TestPastPointIsOpenedAgainAndReportsDamageAfterTwoMoves` in `test/lifecycle`. Without the fix it fails because the earlier point answers.
