# n804. A trigger stored the changes() of another stream

**Found by:** an independent tester.

**Symptom:** After a stream had inserted 3 rows, its next statement fired a trigger that stored `changes()`. It stored 0 or 7, the counts of another stream, where SQLite stores 3 (K3).

**Cause:** SQLite has no setter for that counter, and pooled connections keep it. The replacement function guessed from the counters whether a step of a trigger had set it.

**Fix:** open.
