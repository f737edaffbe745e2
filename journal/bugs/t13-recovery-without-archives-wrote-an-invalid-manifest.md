# t13. Recovery of a copy without archives failed on a tenant with switches

**Found by:** `cluster recover` on a copy of a loaded cluster with `rewind_switch_bytes` of 1, from which `mc mirror` had omitted the archives.

**Symptom:** The command failed at each repetition with `invalid manifest`, so one tenant kept the whole cluster from recovering.

**Cause:** A rebuilt archive ends at its first switch, which has no layer. If the next generation was a switch too, the walk took that switch's target for the end of the rebuilt generation, and so did not mark the txids in between. Separately, a rebuilt generation had no parent if the archive before it was missing too, or if it began at a switch.

**Fix:** A generation ends one txid before a switch's base, and a rebuilt generation gets its predecessor as parent. The txids from the archive's first switch to its end are reported as lost, and a shared fork of one of them as `damaged`.

**Test:** `TestCopyWithoutArchivesThatEndBeforeASwitchListsItsLosses`.
