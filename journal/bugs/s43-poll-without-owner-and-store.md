# s43. A token's poll fails without both the owner and the store

**Found by:** a second reader, in the [review](../strictness-review.md) of changed promises.

**Symptom:** As [s42](s42-poll-needed-the-owner.md), on a node that reaches neither.

**Cause:** That node sees the same whether or not the owner has meanwhile acknowledged a revocation. A result can hold a fork's token, so answering would break K20.

**Fix:** None: the refusal is correct, and is a documented limit. K17 and K20 can both hold only if a revocation waits for every node, so that one failed node would block it.

**Test:** `TestPollOfATokenIsRefusedWhileTheOwnerAndTheStoreAreDown` in `internal/server/operation`.
