# n753. A database whose rebuild does not fit its node stays down

**Found by:** an independent tester.

**Symptom:** After one damaged byte in a database that took over half of its disk, every request got `backlog_full`, reads too. Two other nodes had space, and `/healthz` was `ok` (C8, O7). A smaller replacement disk did the same.

**Cause:** A rebuild keeps the old files until it has their replacement. Its refused reservation is no file error, so nothing followed from it.

**Fix:** After such a refusal the owner moves that one tenant, with the targets that a drain would try. Giving up the whole stream was rejected: a move that finds no node with space changes nothing, whereas a failover would leave the tenant without an owner. A first version let placement choose the owner itself, which still accepted small tenants, and also moved deleted tenants. The cost: the move ignores `rebalance: false` and an operator's placement.

**Test:** `TestDatabaseWhoseRebuildLacksSpaceMovesToAnotherNode` in `test/lifecycle`.
