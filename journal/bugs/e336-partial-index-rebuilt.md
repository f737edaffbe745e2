# e336. An import rebuilt an FTS5 index whose keys had not changed

**Found by.** An independent tester.

**Symptom.** A deliberately partial index was rebuilt from every row, so searches found excluded rows.

**Cause.** Every view counted as renumbered once any table was, and `content_rowid` was ignored.

**Fix.** That of [e325](e325-comment-in-fts5-options.md): only an index whose scan reads a new rowid is examined.

**Test.** `TestPartialFullTextIndexIsKeptIfItsKeysAreUnchanged`.
