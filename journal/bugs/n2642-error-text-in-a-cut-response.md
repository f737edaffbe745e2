# n2642. Error text in cut responses made an intact object count as corrupt

**Found by:** an independent tester, in the fix of [n2412](n2412-failing-large-responses-are-damage.md). No release has it.

**Symptom:** A proxy cut 60% of large responses in half and appended an error message, as a server does that fails after sending its headers. About a third of the restores of 16 MB gave `object_corrupt` (C9). Before that fix, none of 26 did.

**Cause:** A resumed read keeps the bytes of a failed response. The same message at the same offset gave the same invalid content three times, which counts as stored damage.

**Fix:** After invalid content, the further reads of that call keep only complete responses. Cost: they buffer each response, and on a link that cuts all large responses they fall back to smaller ranges.

**Test:** `TestErrorTextInFailedResponsesIsNotDamage`.
