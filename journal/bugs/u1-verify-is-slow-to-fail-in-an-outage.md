# u1. `verify` is slow to fail in a store outage

**Found by:** an independent tester.

**Symptom:** `verify` gave no reply within 40 s. In simulated time it failed after 45 to 55 s.

**Cause:** One unreadable record must not end the check of the data, so the call waited for three store timeouts in a row.

**Fix:** After the records have timed out, the call reads one absent key. If that fails within 3 s, it returns `unavailable`, after 18 s in all.

**Test:** `TestVerifyFailsDuringAStoreOutage`.
