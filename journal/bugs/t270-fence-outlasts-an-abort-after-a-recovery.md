# t270. An abort leaves a file read-only after a recovery

**Found by:** a review.

**Symptom:** After `cluster recover` to a state before a cutover, `tenant cutover --abort` succeeded, and the file stayed read-only.

**Cause:** The recovered manifest had no attempt, and an agent with a new spool adopts a fence only at the tenant's own state. A file that is ahead may belong to another tenant, so that rule is right.

**Fix:** An abort stores an id in the manifest. The agent reports it like an attempt, and removes the fence after the manifest write that clears it.

**Test:** `TestAbortUnfencesAFileThatIsAheadOfItsRecoveredTenant` in `test/mirror`.
