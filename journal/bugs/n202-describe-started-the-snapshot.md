# n202. A description started a transaction's snapshot

**Found by.** An independent tester.

**Symptom.** After BEGIN and a `describe`, an INSERT got `SQLITE_BUSY_SNAPSHOT` although the transaction had read nothing.

**Cause.** A description, and a compilation that failed, read the schema table to validate the cached schema.

**Fix.** The comparison of [e321](e321-outdated-view-definition.md) needs no lock, so both reads are gone. A description leaves a deferred BEGIN pending. No cost.

**Test.** `TestCompilationDoesNotStartTheTransactionSnapshot`.
