# Assumption A5: a rollback before the migration (s50)

Two executions of release 0.3, which writes no witness and no bound:

| | Healthy | Faulty |
|-|-|-|
| 1 | The manifest has revision 7. | The same. |
| 2 | | The owner commits a revocation as revision 8, and acknowledges it. |
| 3 | All nodes stop. The owner's disk is replaced. | The same. |
| 4 | | The store returns both copies to revision 7. |
| 5 | The nodes start on this release, and one claims the tenant. | The same. |

A revocation writes only the manifest: no log record, pack or index. At step 5 every object and every remaining disk has the same bytes in both executions, apart from random ids. The healthy one must serve the tenant, so the faulty one does too.

After step 5 the tenant has a witness and a bound, and a rollback of the manifest, even with the loss of its witness, is refused (`TestRollbackAfterTheFirstLoadUndoesNoRevocationOfAnEarlierRelease`). The two executions then differ until the store also loses or rolls back every bound and marker, and no disk has the version.

No independent review has checked this argument yet.
