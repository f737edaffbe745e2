# n2153. A restart skipped the audit that was due

**Found by.** An independent tester.

**Symptom.** A node restarted within 4 s while a tenant's existence audit was due. The tenant stayed `protected` without its snapshot for a second period (C10).

**Cause.** The schedule takes a tenant's load for the last run of each job. No record has the time of the last audit.

**Fix.** Open.
