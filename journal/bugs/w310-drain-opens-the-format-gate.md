# w310. A drain ended the way back

**Found by:** an independent tester.

**Symptom:** The last node of the previous release was drained and stopped for maintenance. The cluster wrote the new format, and no node could go back (V2).

**Cause:** The format gate left out drained, stopped nodes.

**Fix:** Only a removed node is left out, as the upgrade's procedure says.

**Cost:** A drained node that will not return must be removed before the new format opens.

**Test:** `TestDrainedAndStoppedNodeKeepsTheFormatGateClosedUntilItIsRemoved`, which replaces a test of the former rule.
