# n2291. A rehearsal on a cloned disk keeps the original nodes from starting

**Found by:** an independent tester.

**Symptom:** A cluster was stopped, and a rehearsal ran on a bucket copy with a clone of one disk. That disk's machine did not return, and the other two original nodes waited for ever with `may have moved to another store` (O13, O7).

**Cause:** The fix of [n1301](n1301-absent-node-serves-the-former-bucket.md) lets the clone write a marker to the original bucket.

**Fix:** Open; no change was built. A clone of a stopped node has the same disk, stores and peers as that node in a real move, so it writes the same marker. The waiting node cannot tell the two apart either. Without markers it would lose writes, which is worse than this wait.

**Test:** `TestUnclonedNodeStartsAloneAfterARehearsalOnAClonedDisk`, which is expected to fail.
