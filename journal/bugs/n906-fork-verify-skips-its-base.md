# n906. The `verify` of a shared fork passed although its base was lost

**Found by:** an independent tester

**Symptom.** A shared fork had dropped a table and run `VACUUM`. A chunk of its source was then damaged. Its `verify` answered ok, and `restorable` listed txids that failed (C13, P8).

**Cause.** It read the source's objects only through the latest txid and a random one, which no longer needed that chunk.

**Fix.** The `verify` of a fork that reads its source also restores its oldest restorable txid. The check after a report of damage uses the horizon if the base has expired; it then had no whole restore at all. Cost: a third restore in such a `verify`.

**Test.** `TestVerifyOfAShrunkenForkReadsItsOldestPoint` in `test/lifecycle`.
