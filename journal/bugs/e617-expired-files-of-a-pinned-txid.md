# e617. Expired files were deleted although a fork pinned their txid

**Found by:** an independent tester, and the simulation

**Symptom.** A source's former owner had files at a txid that had expired, that a shared fork pinned, and whose held snapshot was lost. It deleted them, and the fork failed for good.

**Cause.** Any txid below the oldest generation counted as expired, whatever the pins.

**Fix.** The collector restores the first pinned txid that the files lead to. On damage it offers them, and the owner, also of a tombstone, uploads a snapshot into the manifest's new list `recovered`. That list also takes a checkpoint within a damaged segment or a skipped range. A generation among the held ones would not do, since a layer cannot be applied from its middle. Until format 3 is allowed, the files only stay.

A retired log likewise stays while it has a pinned txid whose held segment is damaged. It is offered too: its node replays it onto an earlier held state from the store, and the owner uploads the pinned txid. If that state is lost as well, the log blocks a drain until the pin is released. The proof of a log also no longer takes its records for consecutive.

**Test.** `TestExpiredFilesRepairThePointsThatForksPin`, `TestExpiredLogRepairsThePointsThatForksPin`, `TestExpiredLogStaysWhileItIsTheLastCopyOfAPinnedTxid` and `TestLostPointWithinADamagedSegmentIsRecoveredAndExpires` in `test/lifecycle`; `TestLogWithHolesNeedsTheSegmentsAroundItsRecords` in `internal/backup`.
