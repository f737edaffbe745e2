# s22. A scrub of held objects that was due during downtime was skipped

**Found by.** An independent tester, from the code. A test confirmed it.

**Symptom.** Objects that only forks read went unread for another week (C10).

**Cause.** The time of their last scrub was in memory, and each start or move set it to the present.

**Fix.** From format 4 on, the manifest records it as `verification.held_scrubbed_at`, at the cost of one write per scrub. Without that time the objects are scrubbed after each start, once the tenant's first scheduled scrub has passed.

**Test.** `internal/backup/held_scrub_test.go`.
