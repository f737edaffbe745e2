# n2313. A refused end was not recorded if a BEGIN followed it

**Found by:** an independent tester.

**Symptom:** The Rust driver's script `COMMIT; BEGIN` or `ROLLBACK; BEGIN` got `rate_limited`. The next insert was acknowledged and never committed (P6).

**Cause:** A refused request was recorded by its last boundary alone.

**Fix:** A request that did not run, and has an end before its last `BEGIN` or `SAVEPOINT`, counts as a `RELEASE`. Cost: its client must repeat it, or end or begin a transaction, before another statement runs.

**Test:** `TestRefusedEndIsRecordedIfABeginFollowsIt` in `internal/server/hrana`.
