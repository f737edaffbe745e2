# n2643. Error text in place of an object's bytes counts as progress

**Found by:** an independent tester, in the fix of [n2412](n2412-failing-large-responses-are-damage.md).

**Symptom:** A proxy answered each read of the second half of one chunk with a success status and a 41-byte error message, and closed the connection. Before that fix a restore named the object after 4.5 s. Now it was still reading after 40 s, at a rate that would take hours (P4, B11). SeaweedFS 4.18 without its volume server sent no such text.

**Cause:** Each attempt resumes after the previous message, and the probe of one byte receives the first byte of the message as a complete response.

**Fix:** A read fails with `unavailable` and its key once 128 responses have added bytes to one window of 64 KiB. That is no damage, because the store may hold an intact object. Discarding short failed responses would not help, since the probe passes and small ranges are then complete. A floor of 64 KiB on the range size would end the search for one unreadable byte, which takes about 40 responses.

**Test:** `TestReadWhoseResponsesHoldOnlyErrorTextFailsWithTheKey`.
