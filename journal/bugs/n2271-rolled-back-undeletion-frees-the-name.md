# n2271. A rolled-back undeletion frees the name of a live tenant

**Found by.** An independent tester.

**Symptom.** A tenant was undeleted and written to. Its owner crashed, and the store rolled back its manifest and witness. `/healthz` did not name it, and a creation took its name. With the newest manifest back, two live tenants had that name, and the first was not served (C4, C5).

**Cause.** Loads and claims read the [version bounds](s50-rollback-within-an-ownership.md). The reuse of a name and the list of tenants without an owner trusted `deleted_at`.

**Fix.** Both check the bounds of a deleted tenant. The creation fails with `the store has rolled it back`, and `/healthz` names the tenant. The cost, counted: two rounds of two GETs when a name is reused. The listing of tenants still shows that manifest as it is.

**Test.** `TestRollbackOfAnUndeletionFreesNoName`.
