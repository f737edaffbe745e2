# n1504. A recovery accepts a peer that was replaced at the same URL

**Found by:** an independent tester, as a lead.

**Symptom.** The check of [n702](n702-replaced-replica-seals-from-its-copy.md) passes for such a peer. By reading, a node that is still connected to the old process can then seal a log without acknowledged commits (P6). That loss was not reproduced.

**Cause.** Messages do not carry `process_id`, so only the URL is compared.

**Fix.** A process that accepts a replication connection states its id, and those of the earlier processes on its data directory. A recovery counts a reply only if the registered process is among them, so a restarted node counts before it has registered. An owner takes no acknowledgement from a new connection that leads back to a replaced process. Comparing the cached `process_id` was rejected: every restart outdates it. Cost: one record read, of at most 250 ms, when a peer returns on another disk. Before format 3, and for a process of an earlier release, only the URL is compared.

**Test.** `internal/control/cluster/member_connection_test.go`. `TestPeerRejectsAReplacedProcessOfAReleaseWithoutALineage` shows the case that is still open.
