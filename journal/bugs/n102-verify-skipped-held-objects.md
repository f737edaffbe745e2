# n102. `verify` skipped the objects that a source holds for its forks

**Found by:** an independent tester

**Symptom.** A held snapshot had a flipped byte. The source's `verify` answered ok, and the fork stayed protected.

**Cause.** Only the weekly scrub read `held`.

**Fix.** `verify` and every requested scrub run `CheckHeldObjects`. It repairs what it can, and notifies the forks of the rest before `verify` returns. From format 3 on, `damaged_held_keys` lets it report each object once. Cost: `verify` reads the held objects too.

**Test.** `TestVerifyReportsADamagedHeldObjectOnceAndNotifiesItsForks` and `TestDamageThatAForkReportsIsFoundAmongTheHeldObjectsOfATombstone` in `internal/backup`.
