# w308. An aborted move leaves packs in the mirror

**Found by:** an independent tester.

**Symptom:** After an aborted move and a purge, the mirror kept the tenant's rows in the copied packs for ever.

**Cause:** Nothing deleted `streams/` in a mirror. The move also deleted the mirrored streams before its commit point.

**Fix:** Each pass deletes the copied packs that the source no longer has, once no manifest of the move reads them. Deleting all of them was rejected: a paused process could send that request after the next move has committed. The mirrored streams are deleted after the target is active.

**Cost:** One listing of the target in each pass. The copied indexes and markers stay; they hold no rows.

**Tests:** `TestMirrorErasesAPurgedTenantFromThePacksOfAnAbortedMove`.
