# n1101. The reply of an accepted loss understated the surviving txid

**Found by:** an independent tester

**Symptom.** Two machines and one pack were lost. `accept-loss` wrote the pack again from the third node, and the tenant continued from txid 11, but the reply named txid 3. An operator who repeated the later commits would apply them twice (O11).

**Cause.** The reply was computed before the seal, which repairs packs and publishes the commits of the remaining copies.

**Fix.** After the seal, each txid is read again, from the tenant's gap if that exists already. A dry run writes nothing, so it still names a lower bound. Cost: one more read of the uncompacted packs.

**Test.** `TestAcceptLossNamesTheTxidAfterARepairedPack` in `test/lifecycle`.
