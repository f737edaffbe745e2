# Forks that share their source's objects

## Problem

Every fork downloaded its source and stored a snapshot, so 500 forks of 60 GB would have stored 30 TB before compression. A fork could have skipped its snapshot and kept its pin, but that had three costs. A pin held every later generation of its source, and a deleted source could not expire. A chain of forks read one manifest after another. And each fork verified the whole database every day.

## What a fork references

| Option | For | Against |
|-|-|-|
| An immutable list of objects, pinned in each owner | A read needs no other manifest | The latest point is in packs, so the list exists only after a compaction: one more serial step, or a second state. Pinned merge inputs are stored beside their output. A repair of the source heals no fork. A fork at depth 100 writes 100 manifests. |
| **The parent link, and a flat list of ancestors** | One pin, and one way to plan. Merges and repairs of the source apply to its forks. | A read fetches one manifest for each ancestor, in one round |

The design began with the first. We compared the two on paper, and built only the second. A test showed an effect that we had not planned: all snapshots of an idle source were deleted, and the snapshot of its repair restored its forks' base.

When a pinned generation expires, the nearest usable snapshot and the segments up to the pin move to `held`, and the rest becomes garbage. A deleted source becomes a tombstone on time, so its history is no longer restorable, and keeps its owner while it has pins. The selection runs inside the compare-and-swap of the expiry, so a pin either precedes it or is refused.

A reader fetches the tails of ancestors one after another. A pin on a fork therefore requests a compaction.

## Measurements

Three nodes on one 32-core machine, profile `s3`, one run each, with other work on the machine.

| Measure | Result | Load average |
|-|-|-|
| 500 expiring forks of 700 MB, 233,000 transactions after the snapshot, all writable | 6.8 s; 13 KB uploaded each | 20 to 40 |
| The same, directly after four permanent forks | 31 s; 964 KB, probably with those four's snapshots | 280 |
| 500 of 10 MB, before layers and the overlap of the indexes | 10.7 s; 14 KB | 35 |
| Chain on 100 MB: median fork to first write at depths 1 to 10, and 91 to 100 | 0.71 s; 0.82 s | about 110 |
| Full restore at depth 1, and at depth 100 | 0.64 to 0.80 s; 1.04 to 1.29 s | about 110 |
| `tenant reset` of a shared fork of 100 MB after 200 commits of the source | 0.63 to 0.83 s for the first three, then 0.29 to 0.39 s | about 110 |

## Decisions beside it

- **Retention.** With 30 days, a pipeline of 500 forks a day would keep 18,000 pins. A shared fork's retention is its lifetime, and at least a day.
- **Damage.** The holder notifies a fork only if its point has no path left. The fork then makes its snapshot pending, and the existing rebuild, repair and listing of losses do the rest.
- **A lost fork** kept its pin for ever. Its manifest may be put back, so the pin now ends one retention period after the loss.
- **Tokens.** The fork records the id of the token that made it. Admitting every owner token of the source would survive a rotation, but would show one pipeline's forks to another. A fork's own token may not reset it, because that reads later data of the source.

## What went wrong

- The first base of a new fork was opened through the source's manifest. A fork that stayed open until that point expired could not plan again. It now reads through a manifest of its own.
- `sync.OnceValues` held a mutex across a store request, which stops simulated time. Every whole-node test hung.

## Rules in detail

At `expires_at` the owner deletes the fork. Its backup stays restorable for its retention. An administrator who undeletes an expiring fork makes it permanent, with the retention that a permanent fork would have inherited, or that `set-retention` gave it. Past `expires_at`, a live fork refuses a restore or reset with `conflict`.

A permanent fork that is deleted before it is hydrated becomes shared, unless its source has 1,000 pins. If it is undeleted, it takes its snapshot then.

A shared fork takes its own snapshot, and keeps its expiry, after `tenant snapshot`, after damage, or once its history costs more to replay than a snapshot. An in-place restore or a reset leaves it shared. That takes disk space for the whole database, and as much again while its base is copied. If the database does not fit, the call gives `backlog_full`. Either snapshot is retried until you free space or move the fork. A base that waits for space blocks no later snapshot.

The source's manifest has a **pin** for each fork that depends on it. Its history expires as usual. When a pinned generation expires, or the whole deleted source does, the source keeps only the snapshot and segments that its shared forks read. Its owner removes each pin within an hour after the fork has its own snapshot or its backup has expired. If a fork's manifest is lost, its pin stays for the retention of a permanent fork, so that the manifest can be put back. If a fork's base is lost with an archive or a pack, the source keeps its history from there on until that object returns or the pin ends.

The source verifies shared objects once for all forks, on its schedule and in its `verify`. A shared fork's scheduled verification reads its own objects and pages that it has changed; `bilberry verify` restores its oldest and latest points whole. A fork that meets damage to a shared object reports it to the tenant that owns the object, which informs its other affected forks. Each is unprotected until it has restored its whole base. If damage leaves no path to a fork's point, the source notifies the fork at every audit, also after its own history has expired. The fork is repaired from its live database if this has every page. Otherwise it shows as unprotected and lists what is lost.
