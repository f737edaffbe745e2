# x9. The console showed values inexactly

**Found by:** an independent tester.

**Symptom:** The length of a long value was that of its SQL literal. NUL was invisible, U+202E reordered text, a query replaced invalid UTF-8, and a late change had two equal previews.

**Cause:** Lengths and previews were taken from the start of the literal, and Hrana carries only valid UTF-8.

**Fix:** They are taken from the characters or bytes, and a preview starts just before the first difference. Invisible characters are `char(N)` in values; control characters are `\uNNNN` in any other text. A query whose result has U+FFFD, or exceeds the response limit, is repeated with each value's type, length and first bytes in hexadecimal.

**Cost:** Such a query runs twice. The result of a `PRAGMA` cannot be encoded, and still has U+FFFD.

**Test:** `TestValuesHaveTrueLengthsAndVisibleDifferences` in `test/console`.
