# n2153. A restart skipped the audit that was due

**Found by.** An independent tester.

**Symptom.** A node restarted within 4 s while a tenant's existence audit was due. The tenant stayed `protected` without its snapshot for a second period (C10).

**Cause.** The schedule takes a tenant's load for the last run of each job. No record has the time of the last audit or orphan sweep.

**Fix.** The run that was last due before a load is repeated as long after the load as it was due before it, unless the next regular run comes first. That needs no record, and also covers a run that the stop interrupted. Cost: after a load, half of the tenants have one more audit and sweep, spread over half a period.

Not built: an audit at each load would add the requests of all tenants to every start and failover, and a stored time would cost each tenant a manifest write an hour. The end of the previous stream epoch is the time of its seal, not of the crash.

**Test.** `TestAuditThatWasDueDuringDowntimeFollowsTheStart` and `TestRunBeforeAnAdoptionIsRepeatedOnce`.
