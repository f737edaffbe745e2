# n1753. A seal lacks the range of a tenant that packs omitted

**Found by:** an independent tester.

**Symptom:** Every machine was paused, and a tenant committed. The owner noticed the pause, but writes of that tenant's time record failed for 3 s, and the node crashed. A timestamp in the pause then selected the later commit without an error (P3, C16).

**Cause:** Since the fix of [n1508](n1508-unwritable-time-record-stalls-packs.md), packs omit such a tenant and ship the other log entries. The first commit after a pause has no error bound, and the seal took bounds only from unshipped entries.

**Fix:** A pack omits a tenant only after the node's own record has the ranges, so the seal reads that record if the last pack has an exception. That also covers a pause that no log entry states. A sealer of an earlier release does not, so packs omit a tenant only from format 4.

The cost: five parallel GETs in such a seal. During an upgrade, one unwritable record stalls the node's packs.

**Test:** `TestRecoveryStoresTheRangesOfATenantThatPacksOmitted`.
