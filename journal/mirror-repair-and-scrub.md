# Repair from the mirror, its scrub, and what a recovery leaves

## Problem

The [mirror](mirror-and-recovery.md) had the objects that its source had lost, and no command put them back. Nothing read a mirrored object after its upload. Its lag was visible only to Prometheus. The packs of a recovered copy stayed for ever.

## Repair

| Option | Result |
|-|-|
| Compare the two listings | Misses corruption, and brings back what the source has collected. |
| Copy only what the manifests mark | Cheap, but an owner marks corruption only in its weekly scrub, and a marked archive hides its objects. |
| **Read what the store's own manifests reference, and replace by checksum** | Needs no trust in the other store and no agreement with nodes. It reads every byte, so `--tenant` limits it. Chosen. |

It copies no manifest. A mirrored one is cut at its compacted position and may lack revocations, so beside a running or returning owner it would reuse txids. A tenant whose manifest is lost is named, with the way to import it.

## Scrub

The scrub is the same check with the stores exchanged. A schedule derived only from the time would need no state, but skips the tenants whose turn falls into a downtime. A cursor object would need a fence of its own against a recovery. So the mirrored manifest has the last result, at two PUTs a tenant and week. Mirrored pieces have [a scrub of their own](bugs/t11-mirrored-pieces-had-no-scrub.md).

## The console

The mirror process could write its status into the source, but then it needs write access there, and a dead process shows only as an old object. Instead a node asks the processes in `mirror_urls` when the fleet is requested.

## Audit, usage and verification records

No manifest references these objects, so a repair has to tell a lost one from one that a merge has replaced. The `replaces` list of a merged object names only its direct inputs, which is too little for a mirror that is two merges behind. The repair therefore compares records, and copies an object only for a record that the store lacks. It adds none from a cluster that was recovered from the other: a drill's usage would be billed.

## Leftovers

Recovery compacts what continues each chain, so no manifest needs a copy's packs. They may still hold transactions beyond a missing pack, which is why they were kept. Reading them in each sweep to find their tenants would cost 21,600 GETs for each stream and hour of packs. Recovery has read them already, so it writes one record for each stream with those tenants. A node deletes the packs once each tenant's horizon has passed the recovery. A first version trusted the record alone; in an incomplete copy it can name a stream that the new cluster uses, so the index must also be the one that a recovery writes.

## What the simulation found

A third of the seeds now run mirror processes, with drills. 300 such seeds gave two failures of the product, both of the rule that a healed mirror reaches its source's last txid:

- **A repaired pack was never copied.** The mirror skipped a lost piece and copied the tenant's later ones. When the source wrote the pack again, the tenant seemed to have passed it. The lag stayed low meanwhile. The index now lists skipped pieces, which are retried and count as lag.
- **Unnoticed damage to old history kept a tenant out of the mirror.** Its first copy failed until the owner's scrub marked the object. A first copy now omits what the latest point does not need, and its own scrub and alert take over.

A first version of the check also restored the tenants of refused imports, which no client has seen, and failed for that.

## Rules in detail

**It copies published commits every 10 s.** An import adds its copy time, and so does a large transaction, for all tenants of its node. After a rollback of the source, a tenant's commits arrive only from its next compaction, and count as lag. A later txid or time gives `not_backed_up`, and so do recent times while the owner's clock is in doubt. Revocations, deletions and new tenants arrive within about 15 s, and a revocation or deletion before any later commit of its node. After a node's crash, or while a node runs 0.4, they can take a minute. An object is deleted `--gc-grace` after the source has replaced or expired it, and at once after a purge.

| Metric at `/metrics` | Meaning |
|-|-|
| `bilberry_mirror_lag_seconds` | Age of the oldest published commit or manifest change that the mirror may lack |
| `bilberry_mirror_outdated_tenants` | Tenants by `state`: `waiting` for another tenant, `failed`, or `source_behind`. The log and `--once` name them. |
| `bilberry_mirror_branches` | Former states that are kept because the source has lost points |
| `bilberry_mirror_damaged_objects`, `bilberry_mirror_scrub_delay_seconds` | Objects without an intact copy in either bucket, and the delay of the most overdue scrub |

The process scrubs each tenant's snapshots, segments and archives once in `--scrub-interval`, 7 days by default, and uncompacted commits every 15 minutes. It replaces damaged ones from the original. A tenant's first copy omits damaged old history, which the scrub then reports. `store repair` with the two URLs exchanged does that at once.
