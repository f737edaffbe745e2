# n2153. A restart skipped the audit that was due

**Found by.** An independent tester.

**Symptom.** A node restarted within 4 s while a tenant's existence audit was due. The tenant stayed `protected` without its snapshot for a second period (C10).

**Cause.** The schedule takes a tenant's load for the last run of each job. No record has the time of the last audit.

**Fix.** Open, and not attempted. An audit at each load would add the requests of all tenants to every start and failover, and a stored time would cost each tenant a manifest write an hour. The end of the previous stream epoch could stand for the last run instead.

**Test.** `TestAuditThatWasDueDuringDowntimeFollowsTheStart`, which is expected to fail.
