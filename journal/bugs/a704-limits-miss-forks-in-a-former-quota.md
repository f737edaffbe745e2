# a704. Limits miss the forks in a former quota

**Found by:** an independent tester.

**Symptom:** `block_writes` and `max_size_bytes` on a fork succeed, but some forks that owner tokens have made from it accept writes as before. It follows a `max_fork_count` on that fork, or a purge of its source with `keep_forks`.

**Cause:** `readCountedForks` finds descendants only in the slots of the tenant and of the current holder of its quota. A `max_fork_count` clears the holder and adds slots only for direct forks, and a tombstone has no slots.

**Status:** Open. A fix must walk the direct forks recursively, or store the former holder and keep the slots of a tombstone.

**Tests:** `fork_former_quota_test.go` in `test/lifecycle` is expected to fail. It covers `max_fork_count`, not the purge.
