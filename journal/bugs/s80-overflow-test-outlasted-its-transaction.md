# s80. An overflow test outlasted its transaction

**Found by.** An independent reader, in 19 of 20 simultaneous runs on six cores.

**Symptom.** `TestOverflowOfTheFailureLogStopsOnlyTheTransactionsOfItsSender` got `TRANSACTION_TIMEOUT`.

**Cause.** The test sets `transaction_timeout` to an hour, but its fake tenant ignored the setting and used 5 s. The 33,000 requests took longer.

**Fix.** The fake tenant gets that hour. The assertions are unchanged. The requests must still end within the stream's 30 s.
