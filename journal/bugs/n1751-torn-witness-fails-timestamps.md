# n1751. A torn time witness fails timestamps permanently

**Found by:** simulation seeds 603117 and 606017. An independent tester repeated it with real processes.

**Symptom:** During a clock fault the store was slow and tore an upload. From then on, each timestamp after a tenant's last commit on that node failed with `object_corrupt` (B5, P4).

**Cause:** The fix of [n1508](n1508-unwritable-time-record-stalls-packs.md) wrote the witness alone if the register took over 0.5 s. A torn witness without a register reads as a destroyed record, which no writer replaces. A torn overwrite could also destroy ranges that only the witness had.

**Fix:** Such ranges go to a second register, the fallback, which survives torn uploads. The witness again only follows the register, and a reader that finds it torn reads an absent register again. Reading a torn witness as absent would have hidden the overwrite.

The cost: two more parallel GETs for each read of a record. The fallback needs format 4, so until then a seal waits for the register.

**Test:** `TestTornUploadsDuringAClockFaultFailNoLaterTimestamp`, `timerecord/fallback_test.go`.
