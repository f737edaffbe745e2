# t40. An expiry after the rollback of a pin removes an acknowledged fork's base

**Found by:** the author of the early reply, as a risk; an independent tester reproduced it.

**Symptom:** The store rolled back both copies of a source's manifest before the witness had a new pin, while the fork had no owner. The source's retention was then shortened. The fork lost its base, and its next owner deleted it.

**Cause:** Only an owner of the fork repeated the pin. Assumption A5 does not cover this, since the fork's entry and manifest still show the dependency.

**Fix:** Before the source expires a generation or itself, it lists its fork entries, and pins each fork whose manifest depends on it. The entry is stored before the reply. The listing only adds pins, so a stale one removes no protection. If it also omits the fork, the source sees the same as without that fork.

**Cost:** One listing for each such expiry, and one manifest read for each listed fork without a pin. A fork makes no further request.

**Test:** `TestExpiryKeepsTheBaseOfAForkWhosePinWasRolledBack` in `test/lifecycle`.
