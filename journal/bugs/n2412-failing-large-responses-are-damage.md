# n2412. A link that fails all large responses makes intact objects count as corrupt

**Found by:** an independent tester.

**Symptom:** A proxy cut every response above 64 KiB, as one with a timeout does on a slow link. A restore failed with `object_corrupt`, and `verify` listed intact txids as lost (C9). A proxy that withheld such responses, as a buffering one does, or answered 502, did the same.

**Cause:** A control round reads one byte, so it passes whenever a failure depends on the size of a response. The fix of [s180](s180-slow-store-counted-as-damage.md) covers only an open body.

**Fix:** A GET counts against an object only if a read of the first missing byte alone fails too. That is not enough by itself: behind a buffering proxy, a damaged byte in the middle fails the whole response and not the first byte. So each attempt resumes at the first missing byte, and after each probe that passes it requests a quarter as much at once. The read then either completes or arrives at the damaged byte. A change of ETag or size discards what was received. A whole object that arrives without a length costs one more GET, which checks that it ends there.

Through each of the three proxies, 16 MB now restored exactly, in 3 to 17 s, and `verify` found no damage. A flipped bit in MinIO's file was still reported, in 3.7 to 4.1 s instead of 3.4 to 3.8 s. One unreadable byte behind a buffering proxy took 12 s instead of 4 s.

A first version gave `unavailable` for a failing body in 2 of 266 runs, probably because a control round met a random error just before the timeout. A verdict now holds until its byte is read.

Cost: each byte that is read is copied once more, which was not measured. A control round has a third request.

**Test:** `TestFailureOfAllLargeResponsesIsNotDamage`, `TestFailureOfEachResponseWithOneByteIsDamage` and `TestResumedReadReturnsOneVersion`.
