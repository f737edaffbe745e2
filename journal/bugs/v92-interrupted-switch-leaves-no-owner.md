# v92. An interrupted switch to a lost target leaves a tenant without an owner

**Found by:** the simulation, with seed 950103 of `dbd7b3a6`.

**Symptom:** Every request failed with an error that asked for the start of a node that was running.

**Cause:** The owner crashed just after it had committed a switch, and then the store lost a segment of the target. Other nodes refuse such a claim, since the former owner may have the database. That node refused it too, although its files had only the replaced state.

**Fix:** If the last txid is a switch, and the former owner has files that do not lead to it, that node claims the tenant without a database. Its files are retired as after any switch, and kept until the store has their state. Another switch, which needs no database, then undoes the first. With an empty disk it still waits for the operator.

**Tests:** `TestOwnerThatCrashedDuringASwitchToALostTargetClaimsItsTenantAndUndoesTheSwitch` and `TestOwnerWithAnEmptyDiskDoesNotGiveUpTheTargetOfASwitch`.
