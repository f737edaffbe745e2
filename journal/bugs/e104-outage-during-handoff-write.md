# e104. A store outage during the write of a handoff blocks the tenant's writes

The refusal of writes is correct, and is a documented limit.

**Found by:** an independent tester.

**Symptom:** The store failed at a move's manifest PUT, and every read and write of that tenant failed until it returned. Nothing was lost.

**Cause:** The PUT may take effect at any time, and only the store can say who the owner is.

**Fix:** Reads continue, and the other steps of a move no longer block: see [e134](e134-outage-during-move.md). Writes still wait if both nodes lose the store within the three PUTs of the handoff. An unresolved deletion blocks reads too, since another node may have reused the name. These designs were rejected unbuilt:

| Design | Why |
|-|-|
| The source resumes after a 503 or a timeout | Neither proves that the PUT had no effect. If it lands, the target starts before the source's later commits. |
| The target serves before the manifest names it | If the source then fails, its successor fences the write and serves without the target's commits. |
| An intent in the manifest, with the decision in the source's log | It can be safe, but every claim, restart, cleanup, restore and timestamp would have to consult two streams. A mistake in any of them loses commits, where this bug loses none. |

**Test:** `TestOutageDuringTheWriteOfAHandoffRefusesWritesAndLosesNothing` in `test/lifecycle`, and its neighbour for a deletion.
