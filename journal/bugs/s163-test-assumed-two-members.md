# s163: A replication test assumed that both replicas were members

**Found by:** CI, on a loaded machine.

**Symptom:** `TestReplacedMemberDoesNotSealWithItsOutdatedCopy` waited a minute for the seal. Only the replaced member attempted a recovery.

**Cause:** Inferred from that log, and not reproduced: an epoch opens with the replicas that have answered. The test waited for the second one's copy, but could block the store before the index listed it. A node that is no member starts no recovery.

**Fix:** The test waits until the index lists both. Its assertions are unchanged.

**Test:** That test.
