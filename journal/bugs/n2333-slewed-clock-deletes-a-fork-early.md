# n2333. A slewed clock deleted a fork early

**Found by:** an independent tester

**Symptom.** The nodes' clocks slewed 4 s ahead, and `/healthz` reported it. A fork with a lifetime of 62 s was deleted 3.7 s before `expires_at` (C18).

**Cause.** The monotonic time since the owner first saw a creation or deletion is a proof of its own that a period has passed. A slew changes the monotonic clock too.

**Fix.** That proof needs a tenth more than the period. It also decides the expiry of a deleted tenant. Cost: while the clocks disagree, either can be later by up to that tenth.

**Test.** `TestMonotonicProofAllowsForASlew` in `internal/backup/retention`.
