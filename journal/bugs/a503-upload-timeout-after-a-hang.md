# a503. An upload stays blocked after a hang

**Found by:** an independent tester.

**Symptom:** After the path to the cluster had hung, the last upload waited for about as long again, up to 8 minutes.

**Cause:** Each failed call doubled the timeout, also for a body of 200 bytes.

**Fix:** A failure raises the timeout only to 15 s plus the time that the bytes in flight need at 8 KiB/s.

**Cost:** A link below that rate may not pass a large body.

**Status:** Open for large backlogs. Socket and proxy buffers hide the progress of a body, so a slow link looks like a hang.

**Test:** `TestHungCallsDoNotRaiseTheTimeout` in `server/agent`.
