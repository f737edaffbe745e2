# n2411. An object whose body pauses before it fails is never bypassed or repaired

**Found by:** an independent tester.

**Symptom:** A proxy cut every body of one snapshot chunk, or of one manifest copy, after a pause of 1 s. Restores and `verify` failed with `unavailable`, although another path or copy was intact (B11, P4, C7, C12). The same held for a body that never ended.

**Cause:** Since [s180](s180-slow-store-counted-as-damage.md), no failure counts while any attempt has an open body. A pause of 0.4 s starts another attempt, so one is always open.

**Fix:** With an open body, a control round also reads the first undelivered byte. Eight consecutive failures of that read allow a verdict. Cost: three small GETs for each stall.

**Test:** `TestBodyThatAlwaysFailsAfterAPauseIsDamage`.
