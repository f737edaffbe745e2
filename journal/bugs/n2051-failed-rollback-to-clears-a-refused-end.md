# n2051. A failed ROLLBACK TO let writes join an abandoned transaction

**Found by:** an independent tester.

**Symptom:** A `ROLLBACK` met a restart of its node, or the outermost `RELEASE` got `rate_limited`. The stream's next `SAVEPOINT` was refused, and the client's error handler sent `ROLLBACK TO`, which failed with `no such savepoint`. The next insert was acknowledged and never committed (P6).

**Cause:** Any request with a possible end cleared the stream's record of the refusal, even if that end failed.

**Fix:** open.
