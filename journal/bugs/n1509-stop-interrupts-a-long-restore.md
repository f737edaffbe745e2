# n1509. A stop interrupted a long restore

**Found by:** an independent tester, as a lead.

**Symptom.** A restore that outlasted `query_timeout` plus 2 s after SIGTERM failed (O8).

**Cause.** A stop gave it the time of a statement, although `query_timeout` does not bound it.

**Fix.** Restores, forks and resets get the 5 minutes of a transfer. Cost: one that is stalled delays a stop that long. A longer one is interrupted, as a transfer is.

**Test.** `TestStoppingNodeFinishesARestoreThatOutlastsTheQueryTimeout`.
