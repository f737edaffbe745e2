# j3. Clock faults expired history or a fork early

**Found by:** the simulation

**Symptom.** History expired early after a step back and a step forward. A fork that was made while every clock was behind was deleted early.

**Cause.** A jump back left a credit that a later jump forward spent. A restart trusted 15 minutes of downtime, and expiry followed a wrong step by a tenth of its duration. A fork's lifetime counted from a creation time that may be early.

**Fix.** `FindCutoff` counts no jump and no downtime as elapsed, and a jump back only reverts earlier jumps. A creation or deletion counts from the latest time that the time record allows. An owner that has seen it for the whole period on its monotonic clock needs no wall clock. Cost: history outlasts its retention by the node's downtime.

A node with an empty data directory had no earlier reading, so a step of every clock expired its tenants' history at once. It now takes the expiry time of its neighbors. If none runs, it takes the last closed time of their streams and its own, and counts the rest as downtime. Cost: up to 13 index reads at such a start, and a cluster that is rebuilt on empty disks keeps history longer by the time that it was stopped. If a cluster follows a step and then loses every disk, nothing shows that step any more.

**Test.** `test/lifecycle/expiry_clock_test.go`, and `TestCutoffCountsNoJumpAsElapsedTime` in `internal/base/clock`.
