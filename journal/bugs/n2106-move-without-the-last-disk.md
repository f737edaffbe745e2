# n2106. A bucket move stalls without the disk of the node that stopped last

**Found by:** an independent tester.

**Symptom:** The nodes stopped over 10 s apart, and the last one started on the copy with an empty disk. The others waited for ever with `as in a rehearsal` (O14). Nothing was lost.

**Cause:** Their streams had failed over, so no node that may own tenants had anything to compare.

**Fix:** Open.
