# v19, v20. Index entries of a followed file are not all checked

**Found by:** a review of the manual.

**Symptom:** A query misses rows if the application has replaced `BINARY` or a tokenizer (v19), or has written rows through another replaced collation or function after the checks of a cutover began (v20).

**Cause:** The file does not record such a replacement. Only reading a whole index shows it.

**Status:** Open; no fix was tried. v19 would need that check before the first use of every index at every txid, and v20 a check of the last rows inside the pause.

**Tests:** The last two in `known_issues_test.go` of `test/agent`, which are expected to fail.
