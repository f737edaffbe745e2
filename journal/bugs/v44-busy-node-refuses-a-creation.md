# v44. A busy node refuses a creation

**Found by:** the race stage of CI, in the setup of the node tests.

**Symptom:** A creation gave `unavailable` ("none of 3 nodes accepts a tenant") although every node was healthy.

**Cause:** The placement probes its candidates, its own node included, for one second. A process that is short of CPU misses every answer, also its own, and remembers each failure.

**Fix:** A placement that has found no node, and whose own node has missed its probe, probes that node again for up to 10 s. The retry in the tests' setup is gone.

**Cost:** None for a placement that finds a node.

**Test:** `TestPlacementAcceptsItsOwnNodeAfterALateAnswerToAProbe`.

**Open:** Each fence still cancels a running `verify`, which keeps no progress.
