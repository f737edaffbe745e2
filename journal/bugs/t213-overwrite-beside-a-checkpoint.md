# t213. An overwrite beside a checkpoint gives corrupt restores

**Found by:** an independent tester, as the rest of t211.

**Symptom:** After `cp old.db shop.db` during or directly after a checkpoint, later txids and times restored the former pages or a mixture until the daily audit. So did any overwrite while the agent was down and the WAL stayed.

**Cause:** Progress in the wal-index explained every write since the agent's last read. A restarted agent compared the file's stamp only if the WAL was new.

**Fix:** [Writes are attributed by their descriptor](../attributing-writes.md), and every cursor has a stamp. A change that is found later is uncaptured since the last complete comparison.

**Cost:** A checkpoint while the agent is down now always causes a resync.

**Tests:** `TestOverwriteBesideACheckpointResyncs` in `sqlite/walreader`, and `overwrite_test.go` in `test/agent`.
