# a301. A chain of shared forks reaches the mirror minutes late

**Found by:** an independent tester.

**Symptom:** With no fault, the 30th fork of a chain arrived after 264 s.

**Cause:** A fork waits until its source is mirrored, and only its own timer retried it, after a quarter of its age. Those intervals added up.

**Fix:** An attempt that leaves a tenant current makes its waiting forks due. A shard that waits for a shared fork of another shard mirrors that too.

**Cost:** A level still takes one dispatch of 0.5 s, so a chain of 128 that appears at once takes about a minute. Two shards may copy the changes of one shared fork.

**Test:** `TestEachForkOfAChainIsMirroredRightAfterItsSource`.
