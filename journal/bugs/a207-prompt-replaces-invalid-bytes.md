# a207. The prompt stores U+FFFD for a byte that is not UTF-8

**Found by:** an independent tester.

**Symptom:** On a Latin-1 terminal, `bilberry sql` committed other text than was typed. An argument or a pipe with the same bytes was refused.

**Cause:** The line editor decodes its input before the command can validate it.

**Fix:** The prompt refuses an entry that has U+FFFD.

**Cost:** A real U+FFFD must be written as `char(65533)` at the prompt.

**Test:** `TestPromptRefusesAnEntryThatIsNotUTF8`.
