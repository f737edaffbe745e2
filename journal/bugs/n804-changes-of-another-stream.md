# n804. A trigger stored the changes() of another stream

**Found by:** an independent tester.

**Symptom:** After a stream had inserted 3 rows, its next statement fired a trigger that stored `changes()`. It stored 0 or 7, the counts of another stream, where SQLite stores 3 (K3).

**Cause:** SQLite has no setter for that counter, and pooled connections keep it. The replacement function guessed from the counters whether a step of a trigger had set it.

**Fix:** Before each statement the engine writes the stream's two counters into the connection's heap, and SQLite's own functions read them. Their offset is found by their values in a scratch connection. Cost: another dependency on the binding's layout. If a later SQLite separates the fields, no connection opens, and every test says so.

**Test:** `TestChangesInsideTriggerStartsWithTheCountOfItsOwnSession` in `internal/sqlite/engine`.
