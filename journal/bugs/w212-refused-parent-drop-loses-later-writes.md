# w212. Writes after a refused drop of a parent table vanish

**Found by.** An independent tester, with Knex.

**Symptom.** A transaction dropped a table with `CASCADE` children, and its `COMMIT` failed. The application's later writes were acknowledged, and never committed.

**Cause.** The engine's check for new orphans left the transaction open. Knex sends nothing after a failed `COMMIT`, so the later writes joined it.

**Fix.** A failed `COMMIT` rolls back if its transaction has dropped a parent. An aborted state was rejected: Knex would never end it. A violated deferred key in any other transaction leaves it open, as SQLite does, because a program for SQLite may repair the violation and commit again; its repair would otherwise commit alone.

**Cost.** A migration can no longer repair its orphans after the refusal, and starts again instead.

**Test.** `TestWriteAfterARefusedParentDropCommits`.
