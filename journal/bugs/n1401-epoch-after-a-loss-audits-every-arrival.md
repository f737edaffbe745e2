# n1401. An epoch after a loss audited every arriving tenant

**Found by:** an independent tester, in the fix of [n1005](n1005-replica-change-drops-tenants.md).

**Symptom.** A node lost its stream index, and a replica's restart ended that epoch. From then on, each tenant that moved to the node was reported as unprotected, and its position stopped until an audit (P9, C11).

**Cause.** Whether a loss was recent was decided once, at the start of an epoch, which can last for months.

**Fix.** The tenants of the last epoch are audited whenever they are loaded, and others only within 10 minutes of a loss. No cost.

**Test.** `TestTenantThatArrivesAfterARebuildNeedsNoAudit` in `test/lifecycle`.
