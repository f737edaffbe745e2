# e123. A node that fails after opening each epoch keeps its tenants

**Found by:** an independent tester.

**Symptom:** With one log file unreadable, the node opened and sealed epochs for ever. A node that crashed soon after each start did the same.

**Cause:** Each new epoch cancels the failover, and the owner wins that race.

**Fix:** The node counts the epochs in a row that neither served for 10 s nor ended in a clean stop, in a file. After five it abandons its stream itself, and opens no other until it has offered the tenants to other nodes. A first version reset the count before that, and after another crash the node claimed them back. The tenant was writable after 12 s. The unreadable file is not treated as damage, since it may be a last copy: the node stays unready and names it.

The test also showed a livelock. An unreadable own log got a new incarnation number at each request, and a recovery starts a new round for each. It now keeps its number.

**Test:** `TestNodeThatFailsAfterOpeningEachEpochLosesItsTenants` and `TestNodeThatCrashesAfterEachStartLosesItsTenants` in `test/lifecycle`.
