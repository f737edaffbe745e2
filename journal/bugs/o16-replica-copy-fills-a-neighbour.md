# o16. A replica's copy filled another node's disk

**Found by:** an independent tester

**Symptom.** A bulk transaction on one node got the commits of another node's tenants refused. If no replica had the space, the owner's log stopped for good.

**Cause.** A copy took whatever space was free, and nothing of an unfinished transaction is released.

**Fix.** A member whose disk is short sets a flag, which earlier releases ignore. The leader sends it nothing while another member can acknowledge. If all are full, it refuses further parts of large transactions and the writes of tenants with a large log; small commits continue into the reserve. Letting the copy fail its own writes was rejected, because two full nodes could then not replicate each other's `DELETE`. Cost: such a transaction gets `backlog_full`.

**Test.** `test/lifecycle/replica_space_test.go`. The replication simulation sets the flag in a third of its seeds.
