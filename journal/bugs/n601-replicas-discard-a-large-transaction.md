# n601. Replicas discarded a large transaction before its compaction

**Found by:** an independent tester

**Symptom.** The object of a 6 MB transaction was lost nine seconds after its upload, and then the owner's machine. The claim failed with `object_missing`, although both replicas had run throughout (B8, P6).

**Cause.** The fix of [e616](e616-replicas-discard-uncompacted-frames.md) selected pieces by their pack. A piece with objects of its own has none.

**Fix.** Such a piece now holds the replicas' frames, and is checked after a seal. A replica encodes its transactions again, and stores each object whose checksum equals that of a damaged one under the former key. Cost: the replicas read those objects after a seal too.

**Test.** `TestReplicasReplaceALargeTransactionThatIsLostWithItsOwnersDisk` in `test/lifecycle`.
