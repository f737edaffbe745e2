# s41. An idle stream's write fails while a former owner is stopped

**Found by:** a second reader, in the [review](../strictness-review.md) of changed promises.

**Symptom:** After a move, a stop of the former owner and another client's commit, a stream's first write gets `outcome_unknown` (K7). The next one works.

**Cause:** Only the former owners know whether a request with that baton has already committed, and it must not write twice (K8).

**Fix:** Open. Every commit would have to record its baton where later owners can read it, which changes the log's format. That was not attempted.

**Test:** `TestIdleStreamWritesWhileAFormerOwnerIsStopped` in `internal/server/hrana` is expected to fail.
