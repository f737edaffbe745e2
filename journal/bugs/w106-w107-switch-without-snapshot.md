# w106, w107. The generation of a switch never got its snapshot

**Found by:** an independent tester.

**Symptom:** While clients wrote, one lost old segment also lost a [switch](../rewind-switch.md) and about a hundred later commits (C12, B13). `verify` of a range with that switch answered `ok` (C13).

**Cause:** Nothing created a snapshot view at the base of a `rewind` generation, so it was always superseded at the latest txid. A range check followed a rewind only if the range started after it.

**Fix:** The owner creates the view when it opens the files at that base, before any commit. An owner without the view, as after a failover, reads the base by page from the target's objects, which needs no disk space. Only damage to those supersedes the generation. A range check also reads the target of each rewind in the range that has no usable snapshot, as those of 0.5 have none.

The first version deadlocked: an upload reads pages while it holds a CPU slot, and the page reader asked for a second one.

**Cost:** The same number of snapshots. The view exists from the switch on, and keeps the old image of each page that changes until the upload ends.

**Test:** `test/lifecycle/restore_switch_snapshot_test.go`.
