# j16. A removed node that was only cut off stays removed

**Found by:** reading.

**Symptom:** The node worked again, but was not listed, and a recovery would have taken its silence for an empty disk.

**Cause:** Only a registration ended a removal, and a running node need not register again.

**Fix:** A node that exchanges a probe with one that it knows as removed revokes the removal.

**Test:** `TestRemovalEndsOnceTheNodeIsHeardFrom` in `internal/control/cluster`.
