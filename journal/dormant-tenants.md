# Dormant deleted tenants

## Problem

A deleted tenant stayed loaded until its retention ended: a stream entry, a timer, files, an hourly audit and a daily manifest write, about $0.0056 a month in requests. At 100 deletions a second and 30 days, that is 260 million loaded tenants beside one million live ones.

## Decision

Dormancy is a move to no node, and waking is a claim. The lifecycle's state machine did not change.

- The manifest gets `dormant_at` and a new ownership epoch whose stream is empty. Every comparison with a node's stream then says "foreign", so failover, accepted losses, drains and retirement needed no new case, and the ownership marker detects a rollback.
- Only a claim request without a stream wakes the tenant. A restart, a cleanup or a stale call does not.
- The auditor only reads. Damage or a due expiry gives the tenant an owner, which records or expires it with the existing code. So a wrong clock or an outdated entry can cause a claim, and nothing else.
- The queue is also the inventory. An entry's key has the due time and a digest of the tenant's listing, so two listings audit all tenants of a node, and a tenant that vanished whole still has its entry.

## Options

| Option | Why not |
|-|-|
| Keep the last stream in the manifest, with a flag | Each of about 30 comparisons of `owner.stream` would need the flag, and a missed one serves a tenant without a claim. |
| The auditor swaps the manifest to expire it | A second implementation of the clock checks, the tombstone and the deletion by proof. A claim costs about ten PUTs once. |
| The owner writes the digest | The entry precedes the swap, so it cannot have the manifest's ETags, which are what shows a rollback. The first audit rewrites the entry instead, for one PUT. |
| Rendezvous hashing of shards | Each shard needs its own listings: 4,096 shards cost $29 a month in an empty cluster, and 256 put a million entries in each. Contiguous ranges cost two listings an hour for each node, $0.007 a month. Their price is that a change of the members moves up to half of each node's shards, whose last two audits are then repeated. |
| Record each verification in the manifest | Three PUTs a day are $0.00045 a month, nearly the whole target. The schedule follows from the id and the time instead. |
| Wake a tenant before its expiry | Its owner would verify it and take a snapshot of it, just before deleting both. |
| Read the backup inside the move's task | A task refuses restores, so an undeletion would get `conflict` for as long as the reads take. |

## Result

`TestDeletedTenantCostsLittleUntilItsExpiry` counts the requests of 30 small tenants from their deletion to their expiry, over 720 audits, 30 verifications and 4 scrubs in simulated time. They cost **$0.00039** each at S3's prices, with the listed keys added by calculation and without each node's two listings an hour. About half is the 33 PUTs of dormancy, the claim and the expiry, and half the daily verification. A tenant with more objects costs more to verify.

In 60 seeds of the whole-node simulation, tenants became dormant 170 times and were claimed 122 times.

## Wrong guesses

- One claim request seemed enough. The manifest shows the tenant dormant while its former owner still waits for the witness, and that node ignores a claim of a tenant that it has loaded. The claim is now repeated for 5 s.
- An undeletion one second before the expiry was expected to win. The claim and the restore take longer than that.

## Limits

- A verification that falls in an outage of every node for over an hour is skipped until its next period.
- History does not expire point by point while a tenant is dormant. It goes with the tenant, or at a claim.
- The search for lost entries reads one manifest of each tenant without an entry in each scrub period, tombstones included.
- `cluster recover` gives every tenant an owner, so dormant ones are loaded for `dormant_after`.
- A deleted source stays loaded while a deleted shared fork pins it.
- Nothing was measured beyond tens of dormant tenants.

## Rules in detail

A deleted tenant becomes dormant by a move to no node. Its owner compacts the log, reads every object, writes a queue entry, detaches, and commits an ownership epoch without a stream. The files are then retired. A reader takes that manifest for a seal. Only a claim that asks for a dormant tenant ends the state, and a node that has joined its stream for one finishes it.

An entry is a hint. Package `dormancy` compares its digest with a listing of the tenant's objects, and reads the manifest if they differ or a verification is due. It expires nothing itself. At a tenant's scrub time it writes a lost entry again. The nodes that have not failed over each take a contiguous range of the 4,096 shards, and repeat the previous audit period of a shard that is new to them.

## Audits and expiry in detail

A deleted tenant becomes **dormant** after `dormant_after` without a request, once its owner has read its whole backup. It then has no owner, memory or local file. It stays loaded while a fork depends on it, while it has recorded damage or garbage, and in the last two audit periods of its retention. Any request for it gives it an owner again, which adds a few store round trips. Listings, `restore --store` and the reuse of its name do not. A mirror restores it by txid, and by timestamps up to the start of its dormancy.

| Event | Result |
|-|-|
| Audit | Two listings for each node cover its tenants. A tenant whose objects have changed is read. |
| Damage to an object or name copy | The tenant gets an owner, which records it and alerts. Only `store repair` brings a lost object back. |
| Damage to the manifest | `BilberryVerificationFailed` fires. One copy is rewritten from the other, or both from the witness. If that is lost or outdated too, each audit logs the tenant's id. |
| Its retention ends | It gets an owner within `verify_interval`/288 (5 minutes), which expires it. Its older points stay in the store until it has an owner. |
