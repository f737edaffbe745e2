# j2. Expiry kept a snapshot in place of older ones without reading it

**Found by:** the simulation

**Symptom.** Seeds of earlier commits reported that a manifest dropped the last reference to a fork's point.

**Cause.** Those of [e415](e415-expired-source-deleted-unread.md) and [e610](e610-pin-release-dropped-a-path.md). The seeds do not replay on later commits.

**Fix.** See there, and [n103](n103-tombstone-garbage-deleted-unread.md).

**Test.** `internal/backup/fork_chain_test.go`.
