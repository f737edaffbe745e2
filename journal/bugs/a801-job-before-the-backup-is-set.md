# a801. A node crashes while it loads a tenant

**Found by:** `TestCopyOfAKilledClustersBucketRecoversEveryPublishedState`, once, on a busy machine.

**Symptom:** The node ended with a nil pointer dereference in the name check of a tenant that it had just claimed.

**Cause:** `Service.Adopt` and `Service.Create` start a tenant's jobs before they return its backup. A scrub that was due called back into the tenant before the load had stored that result.

**Fix:** The three callbacks that need the backup wait until it is set. The others already accept its absence.

**Cost:** One channel for each loaded tenant.

**Test:** `TestJobThatStartsBeforeTheBackupIsSetWaitsForIt`.
