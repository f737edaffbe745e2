# e204. A node that was not ready exited 0 with an unpublished log

**Found by:** an independent tester

**Symptom.** A node crashed during a store outage, restarted, and got SIGTERM before it was ready. It exited 0, although the store lacked acknowledged commits.

**Cause.** Only a serving incarnation sealed its log or failed. Every step of the start returned nil when its context ended.

**Fix.** Every stop ends with `sealRemainingLog`. Unless a clean stop has recorded the seal of the newest own log, it reads the index, recovers the epoch if the node has joined, and otherwise fails. Cost: such a stop waits up to 15 s for an unavailable store, as that of a serving node does.

**Test.** `test/lifecycle/interrupted_start_test.go`.
