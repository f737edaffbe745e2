# n1104. A gap was not recovered from a former owner's packs

**Found by:** an independent tester

**Symptom.** A tenant moved before its compaction. Every disk and a pack of the former owner were lost. After `accept-loss` the pack was put back, but its txids and all later published ones stayed lost (C13).

**Cause.** The recovery of [e613](e613-accepted-loss-deletes-intact-packs.md) read only the stream whose log was lost. The gap had removed the former owners from the manifest.

**Fix.** A gap with published txids records their streams in `former_streams` (format 3), and the recovery reads those too.

**Test.** `TestPackOfAFormerOwnerThatReturnsAfterAnAcceptedLossRestoresItsTxids` in `test/lifecycle`.
