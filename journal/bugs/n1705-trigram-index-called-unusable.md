# n1705. An import called a working trigram index unusable

**Found by:** an independent tester.

**Symptom.** The report had `unusable_object` for an FTS5 table with `tokenize=trigram` and `detail=none` or `column`, although its queries work (O5).

**Cause.** The search that tests the tokenizer had 11 characters. That is a phrase of trigrams, which such an index never supports.

**Fix.** The search has three characters. No cost.

**Test.** `TestTrigramIndexWithoutPositionsIsNotReportedAsUnusable`.
