# n106. A replaced process resumes an undeletion

**Found by:** an independent tester.

**Symptom:** The old process made the manifest live while its successor served the tenant as deleted. SQL gave `tenant_not_found`, and creating the name gave `tenant_exists`.

**Cause and fix:** As [e101](e101-replaced-process-repeats-handoff.md).

**Test:** `TestReplacedProcessCannotResumeItsUndeletion` in `test/lifecycle`.
