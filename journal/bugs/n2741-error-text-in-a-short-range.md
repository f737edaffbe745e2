# n2741. Error text in a short range response made an intact object count as corrupt

**Found by:** an independent tester, as a way around the fix of [n2642](n2642-error-text-in-a-cut-response.md). No release has it.

**Symptom:** A proxy that sends chunked responses cut 60% of the large ones in half, appended an error message and ended the encoding normally. Of 20 restores of 16 MB, 6 gave `object_corrupt` (C9). Before reads were resumed, none did.

**Cause:** After invalid content a read keeps only complete responses, but a response that ended without an error counted as complete, whatever its `Content-Range` stated.

**Fix:** Those reads also compare the length with `Content-Range`. None of 40 restores then failed. First reads are unchanged.

**Test:** `TestErrorTextInShortRangeResponsesIsNotDamage`.
