# n2412. A link that fails all large responses makes intact objects count as corrupt

**Found by:** an independent tester.

**Symptom:** A proxy cut every response above 64 KiB, as one with a timeout does on a slow link. A restore failed with `object_corrupt`, and `verify` listed intact txids as lost (C9). A proxy that withheld such responses, as a buffering one does, also caused `object_corrupt`.

**Cause:** A control round reads one byte, so it passes whenever a failure depends on the size of a response. The fix of [s180](s180-slow-store-counted-as-damage.md) covers only an open body.

**Fix:** open, and not attempted. A read that resumes at the cut might close it.

**Test:** `TestFailureOfAllLargeResponsesIsNotDamage`, expected to fail.
