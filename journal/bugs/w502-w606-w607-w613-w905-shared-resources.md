# w502, w606, w607, w613, w905. One file or one error stopped all files

**Found by:** an independent tester.

**Symptom:** Concurrent uploads all timed out on a slow link. Too many files ended the agent. A file above `max_import_bytes` filled the spool for all. A refused registration was repeated each second. The spool filled the application's disk.

**Cause:** Uplink, descriptors, spool and disk had no budget, and `conflict` was not a refusal.

**Fix:** Two lanes bound the bytes in flight, and their timeouts follow the duration of calls. Files beyond the descriptor limit are refused, and a failed listing is repeated. `max_import_bytes` applies only to the first copy. Each spool has a share, and spool and WAL leave free space. One function limits all retry delays.

**Cost:** Among many files, one can use only three quarters of `--max-spool-bytes`. A call on a dead connection can take up to 8 minutes after slow ones. Delivery resumes up to 30 s after the end of a refusal.

**Test:** `uplink_test.go` in `server/agent`, `budget_test.go` in `server/agent/spool`, and `TestFilesBeyondTheDescriptorLimitAreRefused` in `test/agent`.
