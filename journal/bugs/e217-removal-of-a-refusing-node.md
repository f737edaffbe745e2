# e217. node remove accepts a running node that refuses the probe

**Found by:** an independent tester.

**Symptom:** A node that was restarted with another `cluster_secret` could be removed while it ran, after which recoveries took its disk for empty.

**Cause:** Every error of the probe counted as silence, also a refused secret, a TLS failure and an outdated release.

**Fix:** After a failed probe, `peer.Client.IsAnsweredAt` sends one greeting. Any HTTP reply or TLS failure gives `conflict` with the probe's error, except the reply of another node, of a node of another store, or a proxy's 502, 503 or 504.

Cost: up to 2 s more for a node that drops packets. An unrelated server that has taken over a lost node's address and port blocks the removal while it listens there.

**Test:** `TestRemovalRefusesANodeThatAnswersWithAnError` and `TestRemovalRefusesARunningNodeOfAnEarlierRelease` in `internal/control/cluster`.
