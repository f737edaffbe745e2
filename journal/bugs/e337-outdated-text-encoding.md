# e337. A pooled connection kept its text encoding

**Found by.** An independent tester.

**Symptom.** After a rolled-back first table and a change to UTF-16, a read failed with "attached databases must use the same text encoding".

**Cause.** SQLite fixes a connection's encoding once it has had a schema.

**Fix.** If the comparison of [e321](e321-outdated-view-definition.md) finds another encoding, the statement moves to another connection. A connection that rolled back the first table is not pooled. A stream that holds state, and whose connection cannot adopt the encoding, ends with an error.

**Test.** `TestPooledConnectionAnswersAsANewOne`, `TestRolledBackFirstTableDoesNotFixTheEncoding`, `TestSessionWithStateEndsWhenItsEncodingIsReplaced`.
