# n2006. Two tenants' stalled uploads stopped the others' backup jobs

**Found by:** an independent tester

**Symptom.** The store answered 503 to the snapshot uploads of two tenants, on a node with two `background_workers`. A third tenant got no snapshot, so its log was not released, and its writes failed with `backlog_full` (L5, B13).

**Cause.** A node runs two to four jobs of a kind. An upload retries without limit, and keeps its slot meanwhile.

**Fix.** A data job, or the upload of a large transaction, is cancelled and queued again if other work waits for its slot and one of its PUTs has failed for 2 s (`progress.WithYield`). The PUT must also have failed for longer than the job ran before it, so a short fault does not discard a long upload. A cancelled snapshot keeps its view and its confirmed chunks. Letting stalled jobs continue outside the limit was rejected, because an outage would then take unbounded memory.

Cost: during an outage the jobs take turns and repeat their encoding, and a cancelled segment upload leaves its objects to the orphan sweep. Each stalled job ahead in the queue still holds a slot for 2 s or more, or for the store's progress timeout if its PUT hangs.

**Test.** `TestStalledSnapshotsLeaveASlotForOtherTenants`, `TestStalledSegmentUploadsLeaveASlotForOtherTenants` and `TestStalledCompactionsLeaveASlotForOtherTenants` in `test/lifecycle`.
