# v15. The API imports a database without its WAL

**Found by:** a review of the manual's caveats.

**Symptom:** An upload of a file in WAL mode lacked the commits in its `-wal` file, with only a note in the report. The command refused the same bytes on a pipe.

**Cause:** Only the command checked the mode.

**Fix:** The node refuses such a file unless the call has `allow=missing_wal`. The command sets that for a named file beside which it has found no WAL.

**Cost:** A program that uploads such files must add the parameter, and an earlier command must pass `--allow missing_wal`.

**Test:** `TestDatabaseInWALModeIsRefusedByDefault`.
