# e314. Writes after a BEGIN with SQL_NOT_FOUND commit one by one

**Found by:** an independent tester.

**Symptom:** A `BEGIN` by `sql_id` failed because its `store_sql` had. The pipelined writes committed separately.

**Cause:** The session never saw a statement whose text was unknown. By reading, the same held for text with a NUL character.

**Fix:** `Session.RecordRefusal` treats both as a failed `BEGIN`. Cost: the later writes of that request fail even if the statement was no `BEGIN`.

**Test:** `TestWritesAfterAnUnresolvedBeginFail` and `TestWritesAfterABeginWithANulCharacterFail` in `internal/server/hrana`.
