# r84. Shell commands for output refused a dump

**Found by:** an independent tester.

**Symptom:** `.nullvalue`, `.separator` and others were refused, against the manual.

**Cause:** The list of ignored commands was incomplete.

**Fix:** It has the shell's commands that only print or format.

**Test:** `TestShellCommandsForOutputAreIgnored`.
