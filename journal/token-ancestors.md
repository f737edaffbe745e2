# Ending the tokens that a revoked token obtained (k5)

A leaked owner token could fork its tenant. After `token revoke --all`, the token in the fork's reply still read the copy. The same held for tokens that it created on the fork, and for forks of forks.

| Option | Why not, or its cost |
|-|-|
| Push: the revocation lists the token's forks and revokes there | Nothing on the request path, but a stale listing silently misses a fork, an expired fork hides its children, and one unreachable owner fails the revocation |
| Push, from a list in the source's manifest | Complete, but limits the number of permanent forks, and needs a write at each fork's expiry |
| Ask the source's owner at each request, as the creator's own token does | Exact and simple, but adds two round trips to a read of 160 µs, and the source's owner carries the request rate of all its forks |
| **Ask under a lease, and delay the revocation's reply by the lease** | Chosen |

A token lists its ancestors as a signed claim, so no stored format changes, and tokens that an administrator issues cost nothing. The fork's owner holds each ancestor tenant's revocations for 0.5 s from the start of the read, and a revocation replies 0.55 s after its manifest write. A request that starts after that reply therefore reads newer state.

- **Cost:** at most two peer calls a second for each node and ancestor tenant in use, whatever the request rate; otherwise one cache lookup for each ancestor.
- **The source's owner is down:** after 1 s the manifest is read. Until the failover ends, requests with such tokens take that long.
- **The store is down:** the owner answers. If both are down, the token gets `unavailable`.
- **The source is deleted or has expired:** tokens keep their state, since a tombstone keeps the revocations. A node reads a tombstone once. Whatever replaces tombstones must keep those that have revocations.
- **Limit:** 16 ancestors keep a token with the longest names under 7 KiB, below the usual 8 KiB of a proxy's header.
- **Tokens of 0.4** have no such claim. They cannot be told from those of an administrator, and the epoch of their creator was never recorded, so they are still revoked separately.
- The lease uses the monotonic clock. A machine that is paused with its clock can use the rest of a lease, under 0.5 s, after it resumes.

## Rules in detail

The entry node checks the signature, expiry, tenant name and access before any lookup. An owner token may name one of its forks, so it is routed first, and gets the same answer for an unused name as for another tenant. The owner checks the tenant id and revocation. Revocations are stored in the tenant's manifest, apply from the next request, also to the polls of an operation, and survive moves and restores. Revoking needs the store. `--id` refuses a mistyped id or another tenant's. The 26-character ids of release 0.1 have no checksum, so revoke such a token with `--stdin`. A tenant holds at most 1,000 individual revocations; `--all` clears them.

An owner token that forks receives an owner token for the fork, with the same expiry. Revoking an owner token ends every token that was obtained through it, on forks of forks too, up to a limit of 16 levels. Deleting its tenant does not. A node asks that tenant's owner, or else the store, at most twice a second, so a revocation takes 0.55 s longer to reply. If it reaches neither, such a token gets `unavailable`. Such forks share their source's requests and disk space on each node, but their number has no quota, and `tenant_exists` shows whether a name is taken, so give owner tokens only to callers who may create tenants.
