# j7. Damage to the last frames of an only copy, and the loss of the last pack

**Found by:** reading

**Symptom.** With `log_replicas: 0`, damage to a frame that was acknowledged just before a crash looked like a torn write, and the commit vanished without a report.

**Cause.** The record of the log's end was written 20 ms after the fsync.

**Fix.** Without replicas the record is written before the acknowledgement, so it outlasts the process. Cost: one open and write for each group commit. It is still fsynced a second later, so a power loss together with damage to the only disk can go unreported. That breaks no promise. A power loss alone loses nothing, since the frames are fsynced and are read beyond the record. The case needs damage too, and P6 is limited to no failed disk with `log_replicas: 0`. A published commit is not affected (P1): its pack proves the log's end. So a second fsync for each commit, which could only report the loss, was not added.

The loss of the last pack needed no change. Until a later pack confirms it, half a second later, the index does not cover it, so every log copy has its frames and a seal ships them again. A reader meanwhile gets the earlier txid with `sealed: false` and a warning, and a later txid fails.

**Test.** `TestDamageToTheLastFrameOfAnOnlyCopyIsNotATornWrite` in `internal/log/replication`.
