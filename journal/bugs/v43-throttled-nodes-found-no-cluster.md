# v43. New nodes found no cluster on a throttling store

**Found by:** the measurements of the project, and reproduced by an independent tester.

**Symptom:** Of 150 nodes that started at once, none was ready after two minutes.

**Cause:** Founding needs consecutive checks of the empty bucket, and each failed one resets their count. The nodes repeat them without a back-off, which sustains the throttling.

**Open:** Keeping the count is not enough: an outage also delays a running cluster that rewrites an emptied bucket, and the delay exists for that cluster.

**Test:** `TestClusterIsFoundedOnAStoreThatThrottlesSomeChecks` shows the reset, but not the load that causes the failures.
