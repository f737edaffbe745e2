# n906. The `verify` of a shared fork passed although its base was lost

**Found by:** an independent tester

**Symptom.** A shared fork had dropped a table and run `VACUUM`. A chunk of its source was then damaged. Its `verify` answered ok, and `restorable` listed txids that failed (C13, P8).

**Cause.** It read the source's objects only through the latest txid and a random one, which no longer needed that chunk.

**Fix.** Open.
