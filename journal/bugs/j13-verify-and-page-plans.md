# j13. `verify` returns before its repair, and a page plan calls an expired point damaged

**Found by:** a long checker run (`verify`), and reading (`PlanPages`).

**Symptom:** `verify` of a sparse tenant returned unrepaired, and the next call reported the same object. A fork whose point expired during the call failed with `object_missing`.

**Cause:** The repair trusted the failure of a hydration attempt from before the damaged layer was replaced. A new fork has no pin while it plans its base, and a source without that txid looked damaged.

**Fix:** The repair waits for an attempt that starts after the replacement. After damage, `PlanPages` reads the manifest of a new fork's source, and gives `point_expired` if the txid has expired without a pin. Six attempts to show that race on whole nodes, by delaying reads of an archive, all ended with a successful fork.

**Test:** `TestVerifyOfASparseCopyReturnsAfterItsRepair` and `TestBaseOfANewForkThatExpiresBeforeItsPinIsNotReportedAsDamage`.
