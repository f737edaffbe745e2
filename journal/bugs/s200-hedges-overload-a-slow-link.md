# s200. Hedges made restores fail on a slow link

**Found by:** a developer who repeated the scenario of [s180](s180-slow-store-counted-as-damage.md) after the fix of [n2411](n2411-body-cut-after-a-pause-is-no-damage.md).

**Symptom:** Large responses shared 100 or 185 kB/s, in turns of 64 KiB. An in-place restore of 64 MB failed with `unavailable` within a minute, while data kept arriving (P4).

**Cause:** Eight transfers that share the link each pause for seconds. Every pause of 2 s started a hedge from the first byte, which made the pauses longer until one reached the timeout. Since n2411, each stall also ran a control round, which repaid the hedge's tokens.

**Fix:** A large body that has resumed after a pause may pause twice as long, up to a minute, before the delays of a hedge and of the timeout begin. Its resumption cancels the hedges that have not overtaken it. A control round during an open body repays no hedge. That and [resumed reads](n2412-failing-large-responses-are-damage.md) alone were not enough: the restore failed after 127 s.

The restore now succeeded at 185 kB/s, in 726 s, since it reads its chunks twice. One of 320 MB at 600 kB/s took 550 s and transferred 330 MB.

Cost: if a connection dies after a long pause, its replacement starts up to a minute later. An object whose bodies all hang halfway counted as unreadable after 94 s instead of 57 s. After a pause of 12 s, an independent tester's restore took 24 s instead of 2 s to replace dead connections, and 74 s instead of 46 s to fail in an outage.

**Test:** `TestConcurrentTransfersFinishOnASharedSlowLink`.
