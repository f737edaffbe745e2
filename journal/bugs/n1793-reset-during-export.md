# n1793. An export exited with 1 after a connection reset

**Found by:** an independent tester, from another tester's lead.

**Symptom.** `tenant export` exited with 1 if its connection was reset, and with 6 if it was closed (O3).

**Cause.** Only an unexpected end of the body counted as a lost response.

**Fix.** Every error of reading the body does. An error of the output file still exits with 1. No cost.

**Test.** `TestExportIsUnavailableAfterAResetButNotAfterAnOutputError`.
