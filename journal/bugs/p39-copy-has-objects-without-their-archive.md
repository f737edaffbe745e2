# p39. A live copy has a tenant's older objects, but not the archive that lists them

**Found by:** a trial with `rclone sync` under a load with many rewinds.

**Symptom:** `cluster recover` reports the tenant as `damaged`.

**Cause:** The tool listed the keys, the owner then wrote its first archive and further generations, and the tool fetched the new manifest. Every generation that the manifest lists is missing, and nothing in the copy lists the older ones. If any later generation has its objects, the tenant is live and only the archived range is lost (`TestCopyWithoutAnyVersionOfAnArchiveLosesOnlyTheArchivedRange`).

**Open:** A fix must rebuild generations from the listing of snapshots and segments, and tell committed objects from abandoned uploads. Nothing is answered wrongly, and `--dry-run` shows the state.

**Test:** `TestCopyWithOnlyTheObjectsOfAMissingArchiveContinuesFromThose`, expected to fail.
