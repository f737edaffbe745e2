# p39. A live copy has a tenant's older objects, but not the archive that lists them

**Found by:** a trial with `rclone sync` under a load with many rewinds.

**Symptom:** `cluster recover` reports the tenant as `damaged`.

**Cause:** The tool listed the keys, the owner then wrote its first archive and further generations, and the tool fetched the new manifest. Every generation that the manifest lists is missing, and nothing in the copy lists the older ones. If any later generation has its objects, the tenant is live and only the archived range is lost (`TestCopyWithoutAnyVersionOfAnArchiveLosesOnlyTheArchivedRange`).

**Fix:** If no version of an archive exists, recovery rebuilds one generation from the listing. The manifest still has the archive's base and last position. A created tenant's empty snapshot is regenerated. Otherwise a listed snapshot counts if it restores to the base's checksum, and a listed layer if it is complete and continues by checksum. Telling committed objects from abandoned uploads was a wrong guess at the difficulty: a layer has only durable transactions, so an abandoned one has the same history. The walk stops at a gap, and is not tried in a mirror or beside branches, whose objects can give a txid another meaning. It does not describe segments in txid order, which only a tenant from before layers has; their txids are listed as lost.

**Tests:** `TestCopyWithOnlyTheObjectsOfAMissingArchiveContinuesFromThose`, `TestCopyWithoutAnyVersionOfAnArchiveRebuildsItFromTheListing`.
