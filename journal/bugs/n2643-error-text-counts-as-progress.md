# n2643. Error text in place of an object's bytes counts as progress

**Found by:** an independent tester, in the fix of [n2412](n2412-failing-large-responses-are-damage.md).

**Symptom:** A proxy answered each read of the second half of one chunk with a success status and a 41-byte error message, and closed the connection. Before that fix a restore named the object after 4.5 s. Now it was still reading after 40 s, at a rate that would take hours (P4, B11). SeaweedFS 4.18 without its volume server sent no such text.

**Cause:** Each attempt resumes after the previous message, and the probe of one byte receives the first byte of the message as a complete response.

**Open.** Two fixes were considered, and neither was built. Discarding short failed responses does not help, because the probe passes and small ranges are then complete. A probe that compares the last received byte would again report intact objects behind a proxy that cuts all large responses with such a message. The fix of n2412 stays, since its bug listed intact txids as lost.

**Test:** `TestObjectWhoseResponsesHoldOnlyErrorTextIsDamage`, an expected failure.
