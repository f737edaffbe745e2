# n2414. A listing during a rollback hides a live tenant from later listings

**Found by:** an independent tester.

**Symptom:** A tenant was undeleted. Its owner crashed, and the store rolled back its manifest and witness. An operator listed the tenants, and put the newest manifest back. The tenant was served again, but stayed absent from the listing, also after `verify` (C4, K16).

**Cause:** The fix of [n2271](n2271-rolled-back-undeletion-frees-the-name.md) left the listing out. That marks a name as deleted without reading the version bounds, and only a write of the binding voids the marker.

**Fix:** A marker of a deletion needs a check of the bounds, which costs two GETs. A listing by an earlier release still writes it.

**Test:** `TestRollbackOfAnUndeletionFreesNoName`.
