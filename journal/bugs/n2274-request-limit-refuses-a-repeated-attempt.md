# n2274. A request limit refuses the repetition of a completed restore

**Found by.** An independent tester.

**Symptom.** A restore with an attempt id had succeeded. Its repetition got `rate_limited` while the tenant had 512 admin requests, so the console would report that it had no effect (C1, K25).

**Cause.** The limits of requests and connections precede the read of the body, without which [n1659](n1659-console-repeats-a-restore.md) finds no record. That holds on the owner too.

**Fix.** Those limits answer an administrator's attempt with `outcome_unknown`. The cost: a first request gets that answer too.

**Test.** `TestAttemptAtTheRequestLimitHasAnUnknownOutcome`.
