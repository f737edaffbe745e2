# Assumption A5: a rollback before the migration (s50)

Two executions of release 0.3, which writes no witness and no bound:

| | Healthy | Faulty |
|-|-|-|
| 1 | The manifest has revision 7. | The same. |
| 2 | Clients call `sync` on the owner and its replicas. | The owner commits a revocation as revision 8, and acknowledges it. |
| 3 | All nodes stop. The owner's disk is replaced. | The same. |
| 4 | | The store returns both copies to revision 7. |
| 5 | The nodes start on this release, and one claims the tenant. | The same. |

In both, the owner and its replicas write a pack and an index, which do not name the change. At step 5 every object and every remaining disk then has the same bytes, apart from random ids. The healthy one must serve the tenant, so the faulty one does too.

After step 5 the tenant has a witness and a bound, and a rollback of the manifest, even with the loss of its witness, is refused (`TestRollbackAfterTheFirstLoadUndoesNoRevocationOfAnEarlierRelease`). The two executions then differ until the store also loses or rolls back every bound and marker, and no disk has the version.

**Review,** by reading 0.3. The first argument said that a revocation writes no pack or index, which is false (`secureChange`). Those writes do not identify it, so the corrected executions hold. The audit log names the revocation, but only on the owner's disk. The assumption also covers a retired bucket that loses its cluster record: it then looks like that of a stopped cluster, so the runbook says to keep those objects.
