# a705. `fleet restore` fails with `backlog_full` on an empty log

**Found by.** An independent tester.

**Symptom.** When concurrent restores together exceeded `max_log_bytes`, the later ones failed at once, and the fleet was left half restored.

**Cause.** A node refuses a restore for which its log has no space, and the fleet commands took that refusal as final.

**Fix.** They repeat a call after `backlog_full`, as after `rate_limited`, for up to `--retry-timeout`. The idempotency key makes that safe.

**Cost.** Each repetition stages the pages again. With a log that stays full, a run fails after `--retry-timeout` instead of at once.

**Test.** `TestRetryCallRepeatsAfterBacklogFull`.
