# e333. A dump renumbered rows whose rowids a trigger had stored

**Found by.** An independent tester.

**Symptom.** A history table named other rows after the import, without a refusal or note.

**Cause.** Only the text `new.rowid` together with `INTO` was recognised.

**Fix.** Each statement of a trigger is tokenized. The dump is refused if one writes another table and reads a renumbered table's rowid through `new`, `old`, the table's name, or as the first result of a query. A column that is itself named `oid` or `rowid` no longer counts. Compiling the triggers under an authorizer was rejected: one call of an application's function fails the compilation of all triggers of that table. Cost: more dumps need `--allow new_rowids`. Rowids that the application stores itself, or a trigger reaches through an alias or view, remain invisible.

**Test.** `TestDumpIsRefusedExactlyIfATriggerStoresItsNewRowIDs`.
