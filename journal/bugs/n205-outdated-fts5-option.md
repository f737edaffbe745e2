# n205. A pooled connection ranked by an old FTS5 option

**Found by.** An independent tester.

**Symptom.** After a change of `rank` and a `rebuild`, new streams used the former ranking.

**Cause.** A rebuild on a new FTS5 instance resets the counter by which other connections detect a changed option.

**Fix.** A commit that wrote an FTS5 option counts as an external transaction, so every connection reloads its schema once.

**Test.** `TestSearchOptionReachesOtherConnectionsAfterARebuild`.
