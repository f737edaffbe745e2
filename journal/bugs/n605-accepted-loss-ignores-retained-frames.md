# n605. An accepted loss ignored the frames that a running replica had kept

**Found by:** an independent tester

**Symptom.** Two machines and one pack were lost, and the third node kept running. After `accept-loss` the tenant had 2 of 10 published rows, although that node had every frame (B6, C6).

**Cause.** The repair of [e613](e613-accepted-loss-deletes-intact-packs.md) read a copy from the start that it reported. That is its released offset, unless it has just restarted.

**Fix.** The repair reads from offset 0, and a copy answers with the next offset that it holds. A drain had a similar flaw, and now checks the pieces of an unsealed copy whose owner is silent. Cost: those reads.

**Test.** `TestAcceptedLossFirstRepairsAPackFromAReplicaThatKeptRunning` and `TestDrainRefusesAnUnsealedReplicaThatHasALostPack` in `test/lifecycle`.
