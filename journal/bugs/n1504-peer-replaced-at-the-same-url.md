# n1504. A recovery accepts a peer that was replaced at the same URL

**Found by:** an independent tester, as a lead.

**Symptom.** The check of [n702](n702-replaced-replica-seals-from-its-copy.md) passes for such a peer. A node that is still connected to the old process can then seal a log without acknowledged commits (P6). The loss was reproduced with a replaced process of `ad6a748`, which sealed the log itself.

**Cause.** Messages do not carry `process_id`, so only the URL is compared.

**Fix.** A process that accepts a replication connection states its id, and those of the earlier processes on its data directory. A recovery counts a reply only if the registered process is among them, so a restarted node counts before it has registered. An owner takes no acknowledgement from a new connection that leads back to a replaced process. Comparing the cached `process_id` was rejected: every restart outdates it. Cost: one record read, of at most 250 ms, when a peer returns on another disk.

Earlier releases need three more rules. Every record has `process_id`, which they ignore. A reply without a lineage does not count once a later release has registered. Their own recoveries check nothing, so an owner ends its epoch when a member whose copy dates from before format 4 returns without it, unless that member had announced a stop. No old process has a copy of the next epoch. Cost: such a disk replacement interrupts each owner once, like a fence, and the owner needs the store to go on.

Still open if an earlier release runs the recovery, and either the owner runs one too or the replacement's disk is a clone. In the first case no code of this release need take part. In the second the owner receives the same messages as after a restart of the member, when it must go on committing even without the store (P6).

**Test.** `member_connection_test.go` in `internal/control/cluster`, and `replacement_test.go` in `internal/log/replication/protocol`, whose case of a cloned disk is expected to fail.

**Closed** with the [upgrade floor](../upgrade-floor.md). No release before format 4 runs beside this one, so every recovery checks the lineage. `replacement.go` and its tests are deleted. Test: `format_floor_test.go`, and `make test-upgrade`.
