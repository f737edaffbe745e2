# n2742. A cut response failed a restore if Content-Range had no total size

**Found by:** an independent tester, in the fix of [n2412](n2412-failing-large-responses-are-damage.md). No release has it.

**Symptom:** A proxy sent `Content-Range: bytes 68-135/*`, and cut 20% of the responses. Of 20 restores, 10 failed with `unsupported object store` (O20). Before that fix, none did.

**Cause:** The resumed read of a whole object took its size from each response, and did not retry without one.

**Fix:** It keeps the size of the earlier response with the same ETag, and otherwise starts again without a range. None of 40 restores then failed. Behind such a proxy, a whole object is not read in smaller ranges until one response has stated its size.

**Test:** `TestGetResumesWithoutATotalSizeInContentRange`.
