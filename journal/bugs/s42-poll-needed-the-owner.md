# s42. A token's poll needed the tenant's owner

**Found by:** a second reader, in the [review](../strictness-review.md) of changed promises.

**Symptom:** While the owner was down, a token's poll of a finished operation on another node got `unavailable` (K17).

**Cause:** Since [e503](e503-revoked-token-polls.md), only the owner could say that the token is not revoked.

**Fix:** Without an answer from the owner, the node reads the manifest, which holds every acknowledged revocation and deletion. Cost: that read, after the search for the owner has timed out. [s43](s43-poll-without-owner-and-store.md) remains.

**Test:** `TestStoreAuthorizesAPollWhileTheOwnerIsDown` in `internal/server/operation`.
