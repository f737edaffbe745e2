# e601. A read error was taken for an empty log

**Found by:** an independent tester

**Symptom.** A former owner had the only copy of a lost pack's commits. It ran out of descriptors for 45 ms while its collector examined the retired log, and deleted the log and the files.

**Cause.** `ReadLastPosition` discarded its error, so the collector saw no record and had nothing to prove. The scan of earlier logs, the release of records and the replay had the same flaw. Every error but EMFILE, ENFILE and ENOMEM also dropped the record from the index.

**Fix.** `ReadLastPosition` returns the error, and each caller that decides something fails with it. `logfile.IsTemporary` is the one rule: an error of the operating system keeps the records unless it shows damage (EIO, EBADMSG, EUCLEAN, a short or absent file). A replay that meets one no longer falls back to the backup, whose damage would have retired intact files. Cost: a lasting error such as EACCES now stops the tenant until it is corrected.

EIO can be transient too. Every read of a log file is attempted three times. A retired log keeps its records until the errors have lasted ten minutes, unless intact segments have all its txids. Keeping them without a limit was rejected, because unreadable records cannot be relocated and would hold every later log file. A disk that fails for longer, or three times during the scan of a start, counts as one of the failed disks of P6. Cost: a drain can wait for those ten minutes.

**Test.** `log_read_error_test.go` in `test/lifecycle`.
