# w509. A refused cutover left the application read-only

**Found by:** an independent tester.

**Symptom:** After a schema change during a cutover, open connections failed with `SQLITE_READONLY` for good.

**Cause:** The owner compared the schema cookie after the agent had fenced the file.

**Fix:** The owner also compares it after the agent's audit, and the agent compares that of its audit under the write lock, before the fence. No message changes. An agent that restarts between the two steps leaves the check to the owner.

**Cost:** Three reads of page 1.

**Test:** `TestCutoverThatASchemaChangeRefusesLeavesTheFileWritable` in `test/agent`.
