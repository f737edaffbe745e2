# n1655. A stop interrupted forks that were placed on the node

**Found by:** an independent tester.

**Symptom:** On a slow store, SIGTERM to the node that was creating a fork for another node ended the fork after 3 s, with `outcome_unknown` (O8).

**Cause:** Only public calls counted as running. That node gets the fork as a call between nodes.

**Fix:** A placed fork counts as a transfer. A stopping node refuses new ones, and the caller tries another node. Cost: such a fork can delay a stop by 5 minutes.

**Test:** `TestStoppingNodeFinishesAPlacedForkAndRefusesTheNext` in `internal/server/admin`.
