# n1831. A source's expiry deleted the packs that a shared fork needed

**Found by.** An independent tester, who looked for the mistake of [s23](s23-lost-archive-expires-under-a-fork.md) elsewhere.

**Symptom.** A fork's base was in packs after a missing one, and `accept-loss` retired them. The source's history, or the deleted source, then expired, and all three intact packs were deleted. After the missing pack was put back, the fork stayed lost (P10, C13). A Go test showed the same for a range that compaction had skipped.

**Cause.** Expiry holds only snapshots and segments for a pin. It dropped the gap or mark that kept the packs.

**Fix.** One rule replaces that of s23: a shared pin delays expiry while its txid is lost and follows a lost archive, a skipped range or an unrecovered gap. The commit of an expiry checks it again. The cost is the source's history from the pin on, until the object returns or the pin ends.

**Test.** `TestSkippedPacksAreKeptForASharedFork`. Only the tester's script covers the gap.
