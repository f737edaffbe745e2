# e329. A backslash in the prefix emptied every listing on SeaweedFS

**Found by.** An independent tester.

**Symptom.** A node started and `doctor` passed, but no tenant was ever listed.

**Cause.** SeaweedFS lists nothing under such a prefix, and the check of listings takes an empty one for a stale one.

**Fix.** That check now fails if the prefix has a backslash and three listings of its eight probes were all empty. Refusing every backslash was rejected, since it would lock out clusters on stores that list them. Cost: with such a prefix, a store whose listings are stale refuses a start until they catch up.

**Test.** `TestPrefixWithABackslashIsRefusedIfNothingIsListedUnderIt`.
