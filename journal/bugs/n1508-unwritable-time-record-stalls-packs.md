# n1508. One unwritable time record stalls a node's packs

**Found by:** an independent tester, as a lead.

**Symptom.** During a clock fault the store answered 503 to each write of one tenant's time record. Another tenant's commit was not backed up until that ended (L5). Nothing was lost.

**Cause.** `FlushRanges` preceded each pack, and took that answer for an outage. After any other error, such as a 403, it published the commits without their range.

**Fix.** Records are written in the background. Packs wait 0.5 s for one, and then omit its tenant, whose closed time stands, so [n653](n653-packs-precede-their-range.md) does not return. That uses the exceptions that bulk transactions have, and [needs format 4](n1753-seal-lacks-an-omitted-tenants-range.md). Only a record that also fails every reader is passed over. A timestamp, and a commit in format 1, wait for their own tenant's record alone.

A seal cannot omit a tenant, and a node's own record concerns all. Those use a [fallback register](n1751-torn-witness-fails-timestamps.md), which readers merge.

The cost: the other tenants' lag grows by 0.5 s once, and the replicas keep the log from the omitted commit on. A 403 now holds the tenant's backup, as a 503 does.

If both are unwritable, the sealer's [copy in the manifest](e609-lost-time-record-reads-as-absent.md) is enough. A command of an earlier release misses it if it has read the manifest just before that seal.

**Closed** in format 5: packs and seals hold their ranges, and omit no tenant. See [A seal depends only on its stream](../seal-depends-only-on-its-stream.md).

**Test.** `TestUnwritableKeysOfATenantStopNoBackupDuringAClockFault`, `TestUnwritableKeysOfATenantStopNoRecovery`.
