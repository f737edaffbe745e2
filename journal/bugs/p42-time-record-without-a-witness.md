# p42. A time record had no witness, and was never rewritten

**Found by:** a removed test that was written again ([review](../strictness-review-2.md)).

**Symptom:** After both copies of a time record were torn, `verify` and every timestamp of its tenant failed for good. Release 0.4 survived and repaired that.

**Cause:** The writer that stays for upgrades wrote only the register, and no audit rewrote a record, although every reader still needs a valid copy.

**Fix:** It writes the witness again. An audit or load of a tenant with uncertain times rewrites damaged copies.

**Cost:** One PUT for each record during an upgrade with a clock fault, and five GETs in each audit of such a tenant.

**Test:** `TestDestroyedTimeRecordOfFormat4RefusesOnlyItsOwnTimestamps`.
