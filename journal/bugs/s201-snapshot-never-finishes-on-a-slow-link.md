# s201. A snapshot never finished on a slow link

**Found by:** an independent tester, as a lead that a developer confirmed.

**Symptom:** A proxy read large request bodies at 185 kB/s. A snapshot of 16 MB had sent 111 MB after 500 s, and had not finished (C21).

**Cause:** The socket accepts megabytes at once. While they drained, the client saw no progress, so it started hedges and then timed out. Each retry began again.

**Fix:** `TCP_NOTSENT_LOWAT` keeps at most 128 KiB unsent in a socket, so the client sees the progress of the link. The allowance for pauses of [s200](s200-hedges-overload-a-slow-link.md) applies to uploads too. The snapshot finished in 178 s, and one of 64 MB in 643 s. Both still sent about twice their size, because some hedges keep pace with the first attempt.

Cost: an upload makes more, smaller writes to its socket, which was not measured.

**Test:** `TestUploadCountsOnlyBytesNearTheLinkAsSent` and `TestConcurrentTransfersFinishOnASharedSlowLink`.
