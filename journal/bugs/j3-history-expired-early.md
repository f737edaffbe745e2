# j3. Clock faults expired history or a fork early

**Found by:** the simulation

**Symptom.** History expired early after a step back and a step forward. A fork that was made while every clock was behind was deleted early.

**Cause.** A jump back left a credit that a later jump forward spent. A restart trusted 15 minutes of downtime, and expiry followed a wrong step by a tenth of its duration. A fork's lifetime counted from a creation time that may be early.

**Fix.** `FindCutoff` counts no jump and no downtime as elapsed, and a jump back only reverts earlier jumps. A creation or deletion counts from the latest time that the time record allows. An owner that has seen it for the whole period on its monotonic clock needs no wall clock. Cost: history outlasts its retention by the node's downtime.

A node with an empty data directory has no earlier reading. Its own wrong clock is outvoted, but it cannot tell a step of every clock, the store's included, from true time.

**Test.** `test/lifecycle/expiry_clock_test.go`, and `TestCutoffCountsNoJumpAsElapsedTime` in `internal/base/clock`.
