# t213, t214. A followed tenant answers wrongly

**Found by:** an independent tester, as the rests of t211 and t212.

**t213:** Progress in the wal-index explains every write to the database file since the agent's last read, also an overwrite. The captured state then keeps the former pages until the daily audit.

**t214:** Only a fork and a cutover check an index against this engine's collations and functions. A query uses it unchecked, and found 2 of 4 rows.

**Tests:** `TestOverwriteDirectlyAfterACheckpointResyncs` in `sqlite/walreader`, and `TestQueryFindsEveryRowThroughAnIndexOfAReplacedCollation` in `test/agent`. Both are expected to fail.
