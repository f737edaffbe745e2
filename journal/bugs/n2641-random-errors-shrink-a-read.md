# n2641. Random errors shrank a read to one byte per request

**Found by:** an independent tester, in the fix of [n2412](n2412-failing-large-responses-are-damage.md). No release has it.

**Symptom:** A proxy answered a random 40% of all GETs with 503. A restore of 256 MB, which had taken 2 to 4 s, was still reading single bytes after 40 s (P4, B5). With 70% of one key's GETs failing, another gave `object_corrupt` after 29 s (C9).

**Cause:** Each failure whose probe passed divided the response limit by four, and only 16 responses doubled it. Smaller responses mean more requests and so more failures. From an error rate of about 3%, a limit that has fallen keeps falling.

**Fix:** The limit falls only after four consecutive probes of the same byte have passed, so no byte arrived meanwhile. Twelve restores at 40% then took 1.7 to 4.3 s.

Cost, for 16 MB: through a proxy that refuses responses above 64 KiB, 3.7 s instead of 1.6 s; through one that cuts them, 16 s instead of 1.2 s, since each cut is now only resumed. One unreadable byte is reported after 11 s instead of 6 s, or 92 s instead of 48 s if its responses never begin. A wholly unreadable object takes as long as before.

**Test:** `TestFailuresThatAreIndependentOfSizeDoNotShrinkARead`.
