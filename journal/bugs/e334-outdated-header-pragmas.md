# e334. `auto_vacuum` and `encoding` were outdated

**Found by.** An independent tester.

**Symptom.** A new stream read the value from before another stream's change.

**Cause.** SQLite answers both from the connection's copy of the header.

**Fix.** The comparison of [e321](e321-outdated-view-definition.md) covers those fields.

**Test.** `TestPooledConnectionAnswersAsANewOne`.
