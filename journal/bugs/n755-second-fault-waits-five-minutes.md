# n755. A second fault of a node keeps its tenants down for five minutes

**Found by:** an independent tester.

**Symptom:** An inbound partition moved a tenant and healed. The tenant was moved back, the partition returned, and no write succeeded for over 70 s (P6, O7).

**Cause:** The fault monitor ended at most one epoch in five minutes, to bound the streams that a lasting fault uses up.

**Fix:** That interval starts at 30 s, doubles up to five minutes, and starts again after ten minutes without a fault. The cost: a lasting fault whose tenant keeps returning uses up to three more streams.

**Test:** `TestSecondFaultOfANodeMovesItsTenantsAgain` in `test/lifecycle`.
