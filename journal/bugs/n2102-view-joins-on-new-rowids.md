# n2102. A view joined the wrong rows after the import of a dump

**Found by:** an independent tester.

**Symptom.** A view joined orders to customers on `customers.rowid`. After the import of a plain `.dump` it gave an order to another customer, and the report had no note (O5, O6).

**Cause.** A dump gives rows new rowids. Only triggers and FTS5 indexes counted as signs that something stores those.

**Fix.** The report has the difference `new_rowids` for each view that reads such rowids, with the remedy. A refusal was rejected, since many views only show or sort by a rowid. The dump does not hold the old rowids, so they cannot be kept.

**Test.** `TestDumpReportsAViewThatReadsNewRowIDs`.
