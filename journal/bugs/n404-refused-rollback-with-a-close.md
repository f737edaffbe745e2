# n404. The Rust driver still lost writes after a refused ROLLBACK

**Found by:** an independent tester, with the Rust driver under `tenant_request_rate`.

**Symptom:** As [n206](n206-refused-http-rollback.md), after its first fix: 32 acknowledged writes vanished in 90 s.

**Cause:** That fix left unmarked a request that closes its stream, assuming that its client drops the baton. The driver sends `close` with every `COMMIT` and `ROLLBACK`, and keeps the baton if the request fails. The fix had been tested with a client that sends no `close`.

**Fix:** Such a request is marked like any other. A `close` without an end counts as a request of unknown effect. Cost: these refusals have status 200 too.

**Test:** `TestWriteAfterARefusedEndThatClosesItsStreamCommitsAlone` in `internal/server/hrana`.
