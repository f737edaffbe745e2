# w901. The removal of a spool deleted the application's files

**Found by:** an independent tester.

**Symptom:** With a `--spool-directory` that already had a directory with the tenant's name, a cutover or the removal of the file deleted that directory, with the database and everything else in it.

**Cause:** The agent adopted any existing `SPOOL/NAME`, and removed it recursively.

**Fix:** The agent refuses a file whose `SPOOL/NAME` has another program's files and no binding. It removes its own files by name, and the directory only if that leaves it empty. A spool that already shares its directory keeps working.

**Cost:** One directory listing when a spool is created or removed.

**Test:** `TestAgentChangesOnlyItsOwnFilesInTheSpoolDirectory` in `test/agent`.
