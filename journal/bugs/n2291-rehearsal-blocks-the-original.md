# n2291. A rehearsal on a cloned disk keeps the original nodes from starting

**Found by:** an independent tester.

**Symptom:** A cluster was stopped, and a rehearsal ran on a bucket copy with a clone of one disk. That disk's machine did not return, and the other two original nodes waited for ever with `may have moved to another store` (O13, O7).

**Cause:** The fix of [n1301](n1301-absent-node-serves-the-former-bucket.md) lets the clone write a marker to the original bucket.

**Fix:** A running original also refused to fail the cloned node over, if the clone started within the 10 s before that. Now a log replica deletes the marker and goes on, provided that it saw the node stop, is not removed, finds no node of another store at that address, and has not been paused or cut off from the store for two minutes. That gives up little: had a real move taken over 10 s, this node would have failed the stream over before any marker. On three processes the tenant was writable 10 s after the stop; before, it was not after 45 s. Nodes that hold no copy of the log still wait, since they cannot tell the stop from a partition.

The rest is open. A clone of a stopped node has the same disk, stores and peers as that node in a real move, so it writes the same marker. The waiting node cannot tell the two apart either. Without markers it would lose writes, which is worse than this wait.

The fix of [n2103](n2103-removed-node-serves-the-former-bucket.md) has widened it, as an independent tester showed. A store outage of 4 s began 0.5 s after a clone's marker, and both running originals stopped serving every tenant; before that fix, only the stopped node's tenant waited. A node reads the marker every 10 s, so it does not know that this one preceded the outage. The fix stays, since n2103 loses writes.

**Test:** `TestUninterruptedNodeThatSawAStopFailsOverDespiteAMoveMarker` in `internal/control/cluster`, and `TestUnclonedNodeStartsAloneAfterARehearsalOnAClonedDisk`, which is expected to fail.

**Closed** by [the cluster record](../cluster-record.md), which deleted the code and tests above. Nothing writes to the original bucket: a cloned disk refuses a copy and a recovered cluster. `TestNoDiskServesACopyAtAnyURL`.
