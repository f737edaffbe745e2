# n801. A refused description of a ROLLBACK loses later writes

**Found by:** an independent tester, with the Rust driver under `tenant_request_rate`.

**Symptom:** `prepare("ROLLBACK").run()` failed with `rate_limited`. The next `INSERT` on that connection was acknowledged and vanished (P6). So it did after a `COMMIT`.

**Cause:** The driver sends a `describe` before each prepared statement, and reports its refusal as that of the statement. The fix of [n206](n206-refused-http-rollback.md) looked only at statements that would run.

**Fix:** A refused description of a `COMMIT` or `ROLLBACK` marks the stream like a refused `COMMIT`, on both transports: either end may follow, and another statement rolls the transaction back and fails. One of `RELEASE` or `ROLLBACK TO` counts as that statement. Treating it as a refused `ROLLBACK` was rejected, because a client that only prepares the statement would run the rest of its transaction in autocommit mode. Cost: that client must repeat its transaction.

**Test:** `TestWriteDoesNotJoinATransactionWhoseEndCouldNotBePrepared` in `internal/server/hrana`.
