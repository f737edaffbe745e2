# r105. A node that dies in its drain opens the format gate

**Found by:** an independent tester, by reading; a developer reproduced it on processes.

**Symptom:** The last node of `ad6a748` crashed in a drain that had moved nothing. The others raised their records to format 3, and it could not start again on its release.

**Cause:** A draining node counted as drained once its stream was abandoned, which follows any crash.

**Fix:** Its stream must have ended without an attached tenant, and no live tenant's manifest may name it. A lost index proves nothing. The cost: like any other dead node, such a node delays the new format until it returns upgraded, or until `node remove`.

**Test:** `TestNodeThatDiedBeforeItsDrainEndedKeepsTheFormatGateClosed` in `internal/control/cluster`.
