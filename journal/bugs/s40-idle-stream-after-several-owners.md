# s40. An idle stream's write failed after several changes of owner

**Found by:** a second reader, in the [review](../strictness-review.md) of changed promises.

**Symptom:** After two moves, a stream's first write got `outcome_unknown` (K7). One change was enough if another stream had written while the former owner was down.

**Cause:** The fix of [e310](e310-baton-accepted-twice.md) needs the word of the owner that committed the txid after the baton's. Only the current owner was asked, and it kept one flag for all batons.

**Fix:** Each node remembers its last 16,384 periods of ownership, with the batons that it accepted unverified in each, and saves them at a clean stop. A later owner asks all nodes. Cost: one call to each node for such a write. [s41](s41-former-owner-is-stopped.md) remains.

**Test:** `TestIdleStreamsWriteAfterTwoMovesAndARestartOfTheSecondOwner` in `test/lifecycle`, and `TestOnlyTheBatonThatWasAcceptedWithoutItsIssuerIsRefused` in `internal/server/hrana`.
