# Damage to the history does not hold the position

## Problem

Any damaged key held the published position until one job had read every retained object. A study calculated 3.3 hours for a 60 GB tenant at day 30, and a restart began again. That job also held the lock that a repair needs. The hourly audit kept every listed key in a map (125 MB at day 30, 1.6 GB at a year), and while any mark existed, each snapshot commit read every archive under the manifest's lock.

## Design

The **latest path** is the newest usable snapshot, or a repair's pending one, with what follows it. The rest is the **history**. `verify.IsHistoryKey` tells them apart from the manifest and the key alone, without I/O, and answers "latest" when in doubt.

| | Latest path | History |
|-|-|-|
| Job | `scrub objects`, under the verification lock | `scrub history`, which takes that lock only to commit one batch's repair, and is cancelled by damage on the latest path |
| Damage | Holds the position and starts a generation | Leaves `restorable`; is replaced or marked |
| Progress | None: its size is bounded by the replay budget | A cursor in the manifest, newest first, 1 GiB or 256 generations a step |

- A scrub that becomes due during another only sets a flag. Restarting the cursor would let frequent moves, each of which requests a scrub, starve the oldest generations.
- `pending_damage.history_only` is stored, not derived. The format gate is closed for a moment after each start, so a derived answer would have resumed a hold at an old txid, and the position would have decreased. Until format 5 the history still holds the position, for its damaged generations and their successors.
- The audit sorts 16,384 references at a time and joins them with a listing, which it restarts after a page of other keys. The sweep takes 50,000 listed keys at a time.
- A rewind or log proof that meets damage repairs the generations of the keys that it meets, and leaves the rest to the background.

## Options

| Option | Why not |
|-|-|
| Audit the latest path hourly and 1/24 of the rest | It changes the promised schedule. The join already bounds memory. |
| One generation a step | A tenant with 8,000 generations would write its manifest 8,000 times a week. |
| Mark at once and refine later | `lost` would list txids that the repair then saves. |
| A generation for any damage | A deletion across many generations would upload one snapshot for each batch, and none of them helps the history. A client's `verify` still gets one, as its manual has always said, but without a hold. |
| Keep the whole check of `verify` under one lock | A repair would wait hours behind a client. Its history part now has its own queue of three. |

## Numbers

GET requests of the node between a report of one deleted segment and the end of the hold, in `internal/backup`'s fixture with 10 ms a request, one run each:

| Generations | Segment | `e1eab94` | Now |
|-|-|-|-|
| 30 | sixth | 187 | 0 |
| 300 | sixth | 929 | 0 |
| 30 | latest | 126 | 166 |
| 300 | latest | 302 | 116 |

The last two include those of the history's scrub, which now runs beside the repair. The tests block the history's reads instead of counting them. An audit of 200,000 objects takes fewer than 250 listing pages. Nothing was run on a large tenant.

The change added 1,739 lines of source and removed 502. A scrub costs one more manifest write for each batch. Commits, forks and routes do no new work.

## What still holds the position without need

Each of these is bounded by the latest path, and needs a new generation for its own reasons: a damaged pack that precedes the newest snapshot, valid objects that restore a wrong old point, and an ancestor's object on which only the old points of a fork depend. `RecoverLostPoint` and a tenant's expiry still read every archive.

The tester found that bound too strong for two of them. None reads the whole history, but wrong content is bisected under the hold, with log2(txids of that generation) restores of an old point, and an ancestor's object needs one restore of the fork's base (both read from the code).

## Independent test

Real processes, a 200 MB tenant with 14 snapshots, `background_bandwidth` 40 MB/s, one run each. The slowest `sync` took 0.02 s after the loss of an old segment, and 21.6 s after that of the latest one during a scrub. The cursor survived a move and a kill.

- The alert's counter rose only after the repair of a batch, 26 s after the discovery there, and never while that repair failed. With `protected` true, nothing else told the operator. It now rises when the damage is recorded, and `doctor` counts the tenants with unrestorable txids. That check still passes, since a loss lasts until it expires.
- Old damage no longer hides an undetected fault of the latest path. With a corrupt newest snapshot that nothing had read, and a reported segment before it, one `sync` confirmed a txid that did not restore; a second later the requested scrub had stopped the position. Any undetected corruption has that effect. Closing this window would hold the position for one read of the latest path after any old damage, so it stays.

## What failed

A repaired fork without disk space used the scrub's time to know when to read its base again. That time now follows the history, so it uses the verification's.

## Rules in detail

A tenant's owner runs these jobs without any request. Each tenant has a fixed offset within every period, so the work is spread evenly and a restart does not change the schedule. An audit or orphan sweep that was due before a restart, move or failover may have been skipped, so it is repeated that long after it, unless the next one comes first.

| Job | When | Default |
|-|-|-|
| Level 1 | the tail is 0.75 to 1.25 `compaction_interval` old (the interval is at most `retention`/4), holds 16 MiB, or the log is near its limit | 5 min |
| Level 1, small tail | A tail under 1 MiB and 256 pieces also waits until 6 to 10 `compaction_interval` after the last compaction, or less with a short `retention` or `verify_interval`. The wait ends once the node has added about 7,000 packs or `max_log_bytes`/32 of log. | 40 min |
| Levels 2 and 3 | 8 segments of the level below; straight to level 3 at 64 MiB, at the end of a generation, or after `retention`/30 (at least 2 `compaction_interval`) without a commit. A segment of 8 MiB or more moves to level 3 without being rewritten; 8 smaller ones there are merged again | |
| Final merge | 64 level-3 layers of up to 64 MiB each, or 1 GiB of them. 8 suffice at the end of a generation, for an idle tenant, and for `compact`. | |
| New generation | replaying the worst point costs more than restoring 10.5 times the database size plus 768 MiB, or from about 2 GB 1.5 times its size plus 16 GiB; or its history is `retention` old (`retention`/4 once it is larger than the snapshot) | |
| Format upgrade | a generation with data that only a full restore can read ends within `verify_interval`/24 | 1 h |
| Expiry of history | every `retention`/120, at least 1 s; for a tenant with no retained commit, with each verification | 6 h |
| Deletion | 1 to 1.5 `gc_grace` after the reference was removed, once its replacement has been read | |
| Existence audit | every `verify_interval`/24, at least 1 s, or after five times its own duration if that is longer, up to `verify_interval`/4; it also heals manifest and name copies. The stream index is checked at least every minute. | 1 h |
| Restore verification | every `verify_interval`: the latest txid, a random one, and the local file | 24 h |
| Scrub | every 7 `verify_interval`, and after any job or restore meets damage: every byte of every retained object, marked ones included, newest first. It resumes after a restart or move. | 7 days |
| Orphan sweep | the shorter of the scrub period and `retention`/2, at least `gc_grace` | 7 days |

Damage to the newest snapshot, or to what follows it, stops the published position: the tenant is unprotected, and `sync` waits, until a new generation with reason `repair` has its snapshot. That reads no older generation. Damage to those is repaired or marked while the position advances and the tenant stays protected; `BilberryVerificationFailed` fires, and `doctor` counts the tenants with unrestorable txids. Meanwhile `restorable` leaves out every txid that may be affected. A txid that the repair will make restorable is in neither `restorable` nor `lost`, except that one already in `lost` stays there until the snapshot is committed.

| Damaged object | Repair | Lost |
|-|-|-|
| Manifest, name binding | Rewritten from the other copy, or from the owner's memory | nothing |
| Stream index copy | Rewritten by the stream's writer | nothing |
| Archive | Rewritten from the other copy | its generations, if both copies are damaged |
| Snapshot | Marked; restores use the parent generation. The oldest one is rebuilt from a fork's source, or from expired generations that are not deleted yet. A created tenant's empty one is regenerated from its checksum. | nothing, unless the oldest cannot be rebuilt |
| Segment, pack | Rewritten from the local log, a former owner's log, the inputs of its merge, its packs during their `gc_grace`, or its own blocks if only derived data is damaged | otherwise at most from the first unreadable txid to the next snapshot; see damage to a layer |
| Valid objects that restore another database | Located by bisection, once a sample restore meets them | from the first wrong txid to the next snapshot |

An object that cannot be replaced is marked in the manifest and kept until it expires, and so are the packs and records that follow a damaged pack. Each scrub reads the marked objects again. A lost range grows if more of an object is damaged. It ends if the object is put back, for example by `store repair`; run `bilberry verify TENANT` to apply that at once. Published txids that `accept-loss` has retired then restore again too, although the live tenant has continued without them. A retired copy of a lost point shortens it.

`verify` checks everything, or with `--from-txid` and `--to-txid` what those txids and the latest one restore from. After any damage it returns a new generation. It reports each damaged object once, also if a failed fork or restore, or a `verify` that a move or crash interrupted, has already caused its repair (up to 32 such objects). Concurrent calls may both report it. It does not report what a scheduled check repaired, or a record copy that was rewritten just before the interruption; the node's log has those.

After a failover, a tenant that starts as a sparse copy has an owner, and fails only on the lost pages. One that must be downloaded whole has no owner, because the failed node may still have its files. `BilberryTenantUnprotected` fires, and calls give `unavailable` for twice `failover_timeout` and then name the object and that node. Start the node if its disk survives. Otherwise `bilberry node accept-loss NODE --force` gives the tenant another owner.

| Resource | Limit |
|-|-|
| CPU | `background_workers` cores, and half as many again for level 1. A job takes a core for one chunk or block at a time. A job whose upload keeps failing is queued again behind those that wait. |
| Bandwidth | `background_bandwidth`, shared equally among transfers. Reads of the uncompacted tail and manifest changes are exempt. |
| Memory | 2 to 4 data jobs of each kind, plus 2 for databases of 256 MiB or more. Each job streams; a final merge holds about 200 MiB. |

Shipping is outside these budgets. Explicit `snapshot`, `compact` and `verify` requests bypass the queues and the bandwidth limit, and interrupt the same tenant's background job of that kind. A `verify` continues if its client disconnects. It waits for a manifest write in flight, and also reads the segments and snapshots that this adds. Calls that wait for it share the next check, whose reads start after 0.5 s, so a tenant's objects may be read by three checks at once.

- Three kinds of old damage also stop the position until a repair's snapshot: an uncompacted pack, a source's object under a fork that has not copied its base, and valid objects that restore another database, which a bisection first locates.
- Until every node is upgraded from 0.4, damage to an older generation also stops the position while that generation is checked, and a scrub does not resume.
- A fork must commit its manifest within 6 hours of its pin, or within `retention` if that is shorter (at least 1 minute).
- A node runs no job for a tenant whose manifest has a field of a later release. Its commits are still published, and its log grows until the node is upgraded.
- An expired tenant leaves its tombstone, the witness and one bound of that, and its name binding in the store.
