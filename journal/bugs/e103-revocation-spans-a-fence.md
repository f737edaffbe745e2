# e103. A revocation that spans a fence is acknowledged

**Found by:** an independent tester.

**Symptom:** The owner was fenced and opened its next epoch while a revocation's write was delayed. The call returned 200, and the token still worked.

**Cause:** The new incarnation had loaded the earlier manifest, and the old one never confirmed its ownership after the write.

**Fix:** `Tenant.confirmChange` follows every revocation and change of retention. If a log replica confirms the epoch after the write, every later incarnation loads the change. Otherwise the reply is `outcome_unknown`, and a repetition reaches the current incarnation. That costs one round trip to a replica, and these calls fail while none answers.

**Test:** `TestChangeThatSpansAFenceIsNotAcknowledged` in `test/lifecycle`.
