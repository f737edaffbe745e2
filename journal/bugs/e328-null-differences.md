# e328. An import's report had null instead of an array

**Found by.** An independent tester.

**Symptom.** `differences` was `null` for an input without differences, against the OpenAPI schema.

**Cause.** `slices.Concat` returns nil for empty arguments, and replaced the initial empty slice.

**Fix.** The notes are appended to that slice. No cost.

**Test.** `TestReportWithoutNotesHasEmptyArrays`.
