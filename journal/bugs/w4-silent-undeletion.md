# w4. The console undeletes without saying so

**Found by:** an independent tester.

**Symptom:** A restore undeleted a tenant that was deleted while the dialog was open. The undo of an undeletion reported success, and the tenant stayed live.

**Cause:** The dialog and the receipt did not distinguish an undeletion, and the request had no precondition on deletion.

**Fix:** Both now name the undeletion. The page asks again if the state changed during the dialog, and sends `keep_deleted=true` for a tenant that it showed as live. A session cannot delete tenants, so the undo says that the tenant stays live and gives the command that deletes it.

**Test:** `TestUndeletionIsConfirmedAndReported` in `test/console`.
