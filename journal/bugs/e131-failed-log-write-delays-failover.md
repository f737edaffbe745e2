# e131. Failover takes 34 s after a failed log write

**Found by:** an independent tester.

**Symptom:** The tenant waited 34 s, against 4 s after a kill. The same happened when a node restarted without the store.

**Cause:** Every answered probe extended the wait for the owner, since it could be starting.

**Fix:** The answer of a node that the [fault monitor](e122-hung-disk-keeps-its-tenants.md) has stopped ends the wait. That of a node that has lacked the store for `failover_timeout` extends nothing, unless the waiting node has lacked it too. The tenant was writable after 4.6 s. A first version had no such delay, and failed over a fenced owner while one manifest was unwritable for all nodes. The test also showed that a cached route to a node that had not joined was never refreshed, so its callers got "not ready" after the failover. A route to a node that has answered as unready for longer than a restart is now looked up again.

**Test:** `TestFailedLogWriteDoesNotDelayTheFailover`, `TestNodeThatRestartsWithoutTheStoreDoesNotDelayTheFailover` and `TestNodeThatRestartsInAStoreOutageKeepsItsTenants` in `test/lifecycle`.
