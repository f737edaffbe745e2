# n1503. A view hides the rowids that a trigger stores

**Found by:** an independent tester, as a lead.

**Symptom.** A dump imports without `--allow new_rowids` although a trigger stores rowids that it reads from a view (O6).

**Cause.** The check of [n901](n901-trigger-rowids-not-recognised.md) reads only the text of triggers.

**Fix.** Each view is compiled under SQLite's authorizer, which reports the rowids that it reads through any nesting. Its columns count as rowids unless SQLite traces them to another column. A dump is refused if a trigger's write names one, also as `new` or `old`, or selects `*`. A view that does not compile, for an application's function, is judged by the names in its text. Cost: a computed column of such a view, or a rowid column that only filters, needs `--allow new_rowids` too.

**Test.** `TestDumpIsRefusedIfATriggerStoresNewRowIDsThroughAView`.
