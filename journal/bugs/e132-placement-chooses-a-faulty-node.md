# e132. One node without the store makes forks and creations fail

**Found by:** an independent tester.

**Symptom:** Each attempt went to that node, which stayed the least loaded.

**Cause:** A probe's answer said nothing of the store or the disk.

**Fix:** The answer has both. Placement takes an unhealthy node only if it finds no other among twelve, so an outage or a shared slow disk refuses nothing new. An idle node learns of its fault from the first call, so a creation or fork that it refuses tries another node. That call takes 15 s longer. An import whose file was partly sent, and an asynchronous creation, are not repeated.

**Test:** `TestCreationAvoidsAFaultyNode` and `TestForkAvoidsAFaultyNode` in `test/lifecycle`.
