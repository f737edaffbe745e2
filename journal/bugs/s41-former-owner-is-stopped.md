# s41. An idle stream's write fails while a former owner is stopped

**Found by:** a second reader, in the [review](../strictness-review.md) of changed promises.

**Symptom:** After a move, a stop of the former owner and another client's commit, a stream's first write gets `outcome_unknown` (K7). The next one works.

**Cause:** Only the former owners know whether a request with that baton has already committed, and it must not write twice (K8).

**Fix:** Open. Every commit would have to record its baton where later owners can read it, which changes the log's format. That was not attempted. The one rule does not help, since no transaction is open. After a crash of the former owner, the survivors hold the same frames whether another client made the last commit, or this request's first delivery did.

| Also considered | Why not |
|-|-|
| Run the write, relying on A3 | A proxy can deliver a request twice without the client's knowledge, so K8 would no longer hold. |
| Run it once the owner has had the tenant for some time | It assumes a bound on the delay of a repetition. |
| Hand the unused batons over at a move or stop | It leaves the crash, and adds a third source of proof. |
| Record the baton in the log only | A stream idles for longer than the log is kept, so segments and manifests would need it too. |

**Test:** `TestIdleStreamWritesWhileAFormerOwnerIsStopped` in `internal/server/hrana` is expected to fail.
