# w508. A resync published a mixture of two states

**Found by:** an independent tester.

**Symptom:** With a connection for each commit, some resync txids restored to a corrupt database.

**Cause:** `Refresh` returns at an unlinked WAL with unread commits. A scan then ended, although a later connection had checkpointed under it. An audit and the first copy had the same mistake.

**Fix:** A scan ends, and a cutover proceeds, only if `IsAtPresent` holds.

**Cost:** One more refresh.

**Test:** `TestScanThatOverlapsTwoConnectionsGivesAStateOfTheFile` in `test/agent`.
