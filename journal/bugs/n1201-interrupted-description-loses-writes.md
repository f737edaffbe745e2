# n1201. A description of a ROLLBACK that timed out lost later writes

**Found by:** an independent tester, who checked the fix of [n801](n801-refused-description-of-a-rollback.md).

**Symptom:** While long statements overloaded a tenant, the `describe` that the Rust driver sends for a prepared `ROLLBACK` failed with `SQLITE_INTERRUPT`. The next `INSERT` on that stream was acknowledged and vanished (P6).

**Cause:** Only a refusal by the node marked the stream. A timeout is an error of SQL, which rolls back a `ROLLBACK` that runs, but not one that is described.

**Fix:** Any temporary error in the description of a statement that may end a transaction counts as its refusal. The cost is that of n801.

**Test:** `TestWriteDoesNotJoinATransactionWhoseEndTimedOutInItsDescription` in `internal/server/hrana`.
