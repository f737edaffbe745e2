# t241. A mirror's first copy waits for a snapshot that it does not need

**Found by:** a new simulation seed.

**Symptom:** A dormant tenant never reached the mirror, which reported it as failed, although the source restored its last txid.

**Cause:** A first copy omitted only missing or corrupt objects of generations before the latest snapshot. Here that snapshot answered every read with status 503, and nothing repairs or marks a dormant tenant before its audit.

**Fix:** It omits every damaged or unreadable object without which the latest point still restores, from an earlier snapshot if necessary. The scrub copies them if they become readable.

**Test:** `TestFirstCopyOmitsDamageThatTheSourceHasNotNoticedIfItsLatestPointRestores` in `test/mirror`. It replaces a test that required the failure for a missing latest snapshot, and requires it when no snapshot or a needed segment is missing.
