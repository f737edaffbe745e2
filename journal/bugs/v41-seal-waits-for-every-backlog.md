# v41. A failover waits for the backlog of every tenant

**Found by:** the measurements of the project, and reproduced by an independent tester.

**Symptom:** Beside a backlog of 1.5 GB, a small tenant was served only after the store had received 3 GB.

**Cause:** Both replicas upload the segments of all tenants before they write the seal, and no tenant is claimed before the seal.

**Open:** A seal would have to close each tenant by itself, which changes its format.

**Test:** `TestFailoverServesASmallTenantBeforeTheBacklogOfAnotherIsUploaded`.
