# t62. Overlapping switches stop the deletion of expired history

**Found by:** an independent tester.

**Symptom:** A tenant [switched](../rewind-switch.md) every minute to the state that the previous switch had replaced. After three retention periods its oldest generation was still that of txid 0 (C15).

**Cause:** No generation between a switch's target and its txid could become the oldest. If those ranges overlap, every generation is in one.

**Fix:** A switch that has its snapshot, and is old enough to be the oldest generation itself, may lose its target. Its snapshot then has the rules of the oldest one: expiry and the collector read it first, a repair rebuilds it from the garbage, and its loss is listed. A younger switch keeps its target.

**Cost:** None. A switch that 0.5 has superseded has no snapshot, and keeps its target until it expires.

**Test:** `TestHistoryExpiresWhileEachSwitchGoesBackBeyondThePreviousOne`, `TestSwitchWhoseTargetHasExpiredRebuildsOrListsItsDamagedSnapshot`.
