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
