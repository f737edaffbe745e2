# n2106. A bucket move stalls without the disk of the node that stopped last

**Found by:** an independent tester.

**Symptom:** The nodes stopped over 10 s apart, and the last one started on the copy with an empty disk. The others waited for ever with `as in a rehearsal` (O14). Nothing was lost.

**Cause:** Their streams had failed over, so no node that may own tenants had anything to compare.

**Fix:** They accept the copy if each such node is a former peer that does not serve yet. It [waits for them](n2105-empty-disk-serves-a-refused-copy.md), except in the open case of that bug. The cost: a rehearsal under the same ids that is restarted on empty disks looks the same.

**Test:** `TestFailedOverNodesMoveWithoutTheDiskOfTheLastNode` in `internal/server/node`.
