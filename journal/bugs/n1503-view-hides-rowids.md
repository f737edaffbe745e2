# n1503. A view hides the rowids that a trigger stores

**Found by:** an independent tester, as a lead.

**Symptom.** A dump imports without `--allow new_rowids` although a trigger stores rowids that it reads from a view (O6).

**Cause.** The check of [n901](n901-trigger-rowids-not-recognised.md) reads only the text of triggers.

**Fix.** Open, for lack of time. The check would have to follow the definitions of views.

**Test.** `TestDumpIsRefusedIfATriggerStoresNewRowIDsThroughAView` is expected to fail.
