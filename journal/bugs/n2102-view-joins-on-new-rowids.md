# n2102. A view joined the wrong rows after the import of a dump

**Found by:** an independent tester.

**Symptom.** A view joined orders to customers on `customers.rowid`. After the import of a plain `.dump` it gave an order to another customer, and the report had no note (O5, O6).

**Cause.** A dump gives rows new rowids. Only triggers and FTS5 indexes counted as signs that something stores those.

**Fix.** Open.
