# n2393. A job held its slot while it waited for a stalled call's lock

**Found by:** an independent tester, as a way around the fix of n2006

**Symptom.** The store refused the uploads of two tenants' `snapshot` calls, on a node with two `background_workers`. A third tenant got no snapshot, and its writes failed with `backlog_full` (L5, B13).

**Cause.** The call's pending generation makes the snapshot job due. That job waited for the call's lock, and had no failing PUT that made it yield.

**Fix.** A data job that waits for one of its tenant's locks yields as it does for a failing PUT. That does not count as a failure. Cost: it loses its position among the lock's waiters, and holds a slot for 2 s in each turn.

**Test.** `TestStalledSnapshotCallsLeaveASlotForOtherTenants` in `test/lifecycle`.
