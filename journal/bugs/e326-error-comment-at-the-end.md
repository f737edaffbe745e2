# e326. A dump's last error comment was ignored

**Found by.** An independent tester.

**Symptom.** A dump without `COMMIT` ended in the shell's corruption comment, and was imported without the rows that the shell had failed to read. A final `ROLLBACK TRANSACTION` was accepted too.

**Cause.** Comments were examined only as the preamble of a following statement, and the final statement was compared with the exact text `ROLLBACK`.

**Fix.** The scanner keeps the text after the last statement, and both the importer and `bilberry sql` check it. Any final statement that starts with `ROLLBACK` is refused, also if pragmas follow it (n303, from a second tester). No cost. A dump that is cut inside a `--` comment stays accepted: it cannot be told from a script whose last line has no newline.

**Test.** `TestDumpThatEndsWithASignOfAnErrorIsRefused` and `TestScriptThatEndsWithTheShellsErrorCommentIsRefused`.
