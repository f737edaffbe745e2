# n2415. A failed fork blocks a failover

**Found by:** an independent tester.

**Symptom:** The store refused writes of a tenant's `loaded` bound. After a fork attempt and its owner's crash, the tenant stayed down (O7).

**Cause:** Since n2272, the witness of a new pin needs that bound, and a claim needs the witness.

**Fix:** open, and not attempted.

**Test:** `TestFailedForkDoesNotBlockAFailover`, expected to fail.
