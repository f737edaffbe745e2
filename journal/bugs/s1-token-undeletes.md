# s1. An owner token undoes a deletion that overtakes its restore

**Found by:** reading.

**Symptom:** A deletion completed between a restore's admission and its task. The restore, or a fork's reset, then undeleted the tenant, which only an administrator may do.

**Cause:** Deletion was checked only at admission.

**Fix:** The restore's task checks it, where no deletion can intervene.

**Test:** `TestOwnerTokenDoesNotUndoADeletionThatOvertakesItsCall` in `test/lifecycle`.
