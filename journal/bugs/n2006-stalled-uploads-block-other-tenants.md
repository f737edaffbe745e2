# n2006. Two tenants' stalled uploads stopped the others' backup jobs (open)

**Found by:** an independent tester

**Symptom.** The store answered 503 to the snapshot uploads of two tenants, on a node with two `background_workers`. A third tenant got no snapshot, so its log was not released, and its writes failed with `backlog_full` (L5, B13).

**Cause.** A node runs two to four jobs of a kind. An upload retries without limit, and keeps its slot meanwhile.

**Fix.** Open, and not attempted. A stalled upload would have to give up its slot, but any error of an upload now counts as the loss of its view.

**Test.** `TestStalledSnapshotsLeaveASlotForOtherTenants` in `test/lifecycle` is expected to fail.
