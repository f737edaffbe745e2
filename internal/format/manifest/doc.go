// Package manifest defines a tenant's commit point: its owner, generations and pins.
//
// # Manifests, archives and name bindings
//
//	Object        Key                                                          Magic   Body
//	------------  -----------------------------------------------------------  ------  -----------------------
//	Manifest      `tenants/<id>/manifest.{0,1}`                                `BBMF`  the fields below
//	Archive       `tenants/<id>/manifest-archives/<base txid>-<random>.{0,1}`  `BBMA`  an array of generations
//	Name binding  `names/<name>/index.{0,1}`                                   `BBNM`  `{"name", "tenant"}`
//
// A manifest and a name binding are the data of a two-copy register. An archive is immutable and stored twice.
//
//	Bytes  Field
//	-----  -------------------------------------------------------------------------------------------------------
//	4      magic number
//	1      format version: 3 for a manifest with a `source`, or else 2 for a manifest with a layer. Otherwise 1,
//	       or 129 for a manifest with gaps or an explicit retention above 720 h, which release 0.1 must not
//	       rewrite
//	n      JSON body; times are nanoseconds since the Unix epoch
//	16     xxh3-128 of all preceding bytes, big-endian
//
// # Manifest fields
//
//	Field                     Meaning
//	------------------------  ------------------------------------------------------------------------------------
//	`tenant`, `name`,         Fixed at creation.
//	`page_size`,
//	`created_at`
//
//	`deleted_at`              Set by a delete. The backup stays until retention ends.
//
//	`dormant_at`              From format 5: set while a deleted tenant is dormant. `owner` then has an empty
//	                          stream, and starts at `compacted`.
//
//	`pending_name`            Set from a creation or undeletion until its name is bound: the `txid` at its start
//	                          and, for an undeletion, the `deleted_at` to return to.
//
//	`creation_aborted`        From format 4: set while the tenant is deleted because a recovery could not finish
//	                          its creation.
//
//	`held_name`               From format 4: set by the deletion of a tenant that held its name, and never
//	                          cleared.
//
//	`expired_at`              Makes the manifest a tombstone without generations. A tombstone is never deleted,
//	                          because it fences delayed writers. One without an `owner` was written in place of an
//	                          absent manifest, and proves no expiry.
//
//	`purged_at`               From format 5: makes a tombstone without pins the record of a purge. Its `garbage`
//	                          is due at once.
//
//	`owner`, `former_owners`  The stream that receives transactions, and earlier streams with uncompacted ones.
//	                          `unknown_successor` (format 6) gives the gap that ends an ownership a `distance` of
//	                          10^13.
//
//	`placed_until`            The time before which rebalancing leaves the tenant with its owner.
//
//	`writer`                  Ownership epoch and stream epoch of the last change. An earlier process of the same
//	                          owner stops when it reads a later one.
//
//	`witnessed`               Set from format 3 on: every change is also written to the witness.
//
//	`compacted`               The position after which transactions are only in streams.
//
//	`archives`,               Oldest first. From format 5 an archive's entry has the `stored_bytes` of its
//	`generations`             generations. A generation has a `parent`, a `base`, a `snapshot` (null while pending
//	                          or if `superseded`) and `segments`. The one after a recovery's gap may be `shared`,
//	                          and then reads its parent's objects. A fork's first generation may be `shared` too,
//	                          with the `ancestors` beyond its parent as a hint for readers.
//
//	`pins`                    Txids kept for forks that have no intact snapshot. `fork_created` is set once the
//	                          fork's manifest has been seen, and `fork_lost_at` while it has no intact copy. A pin
//	                          delays expiry; a `shared` one does only while its txid is lost with an archive or a
//	                          pack. `path_damaged` (format 3) is set once what is held for it is known to be
//	                          damaged. From format 5, a shared pin may have a `mark` instead of a `fork`: its
//	                          `name`, `position`, and a `lifetime` from the pin's `created_at`.
//
//	`held`                    What shared pins need of expired generations: each one's nearest usable snapshot and
//	                          the segments up to its txid. A damaged snapshot on that path stays, marked
//	                          `superseded`. A tombstone may have `held` and shared `pins`.
//
//	`damaged_held_keys`       Format 3. The objects of `held` that the last check found damaged and could not
//	                          replace.
//
//	`recovered`               Format 3. Generations without segments, each the snapshot of one otherwise lost
//	                          txid. One stays while that txid is retained or pinned.
//
//	`expires_at`              When the owner deletes a fork.
//
//	`origin`                  A fork's source: `tenant`, `tenant_name` and `txid`. If an owner token made it,
//	                          `creator` has that token's `tenant` and `token_id`, and the `share` against which
//	                          the fork counts. From format 3 on, an expiring fork has `permanent_retention`, which
//	                          an undeletion gives it.
//
//	`source`                  From format 5: the followed file's `host` and `path`, and its `agent`, `epoch` and
//	                          `registered_at`. `periods` lists the times that select no commit, with `captured` if
//	                          only those times are unknown, and `period_revision` counts its changes. `watermark`
//	                          and `gap_watermarks` close time at a txid. `cutover` is an attempt, `abort_id` asks
//	                          the agent to remove any fence, and `cut_over` makes the tenant writable after the
//	                          txid of `watermark`.
//
//	`tokens`                  Token revocation state.
//
//	`limits`, `fork_slots`    From format 5 on: the tenant's limits, with its `initial_size_bytes` and the
//	                          `fork_quota_holder` that counts its forks, whose values it copies with
//	                          `inherits_max_size` and `inherits_block_writes`; each `fork` that this tenant
//	                          counts, and its `reserved_at`
//
//	`strict_quotes_after`     From format 5 on: the txid after which the tenant refuses double-quoted strings
//
//	`retention`               `period` in nanoseconds, and `explicit` if an operator set it. See Retention.
//
//	`uncertain_times`         From format 4: the retained ranges of uncertain commit times (package timerecord).
//
//	`horizon`                 Earlier times and txids give `point_expired`.
//
//	`gaps`                    What accepted losses have retired.
//
//	`restores`                Format 5: the last 64 in-place restores and resets with an `idempotency_key`, each
//	                          with its `txid`, the `parent_txid` that it kept and its `target`. A `pending` one
//	                          was committed if its txid has the target's checksum.
//
//	`pending_rewrites`        Format 6: the rows that transactions wrote after `txid` without changing a page, as
//	                          the `changes` of a summary (package commitlog) in base64. A later commit voids it.
//
//	`lineage`                 Format 5: the txids above `after`, up to `through`, whose summaries compaction has
//	                          read. Each is a commit, except the `links`: a restore's or `gap`'s `txid` and
//	                          `parent_txid`. From format 6, a fork's link to its origin has `has_source_txid`, and
//	                          the `source_txid` whose state it took.
//
//	`rewinds`                 Format 5: the `target_txid` and `base` of each generation with reason `rewind`, but
//	                          the oldest. Its `parent` is any earlier txid, its base is that database under the
//	                          next txid, and no segment has that transaction. It starts an ownership epoch. The
//	                          target's path expires only once it has a snapshot and is older than retention.
//
//	`damaged`, `lost`         Objects that repair could not replace, and the txid ranges that depend on them or
//	                          are in a gap. A mark with the manifest's own key stands for valid objects that
//	                          restore another database. During a repair, `lost` includes the base of its pending
//	                          snapshot.
//
//	`remnants`                The `owners` whose streams, and the `segments` that, still hold txids which
//	                          compaction skipped after a damaged pack.
//
//	`unreported`              Key, code and message of damage that the next completed `verify` call reports.
//
//	`pending_damage`          From format 3 on: the `keys` of damaged objects that no verification has repaired or
//	                          marked yet, the `txid` and `time` at which the published position holds until then,
//	                          and the ranges that may be `affected`. It makes a check of those objects due. With
//	                          `history_only` (format 5) the latest point needs none of them, and the position does
//	                          not hold.
//
//	`hold`                    The published position while a repair waits for the snapshot of `generation`. That
//	                          is empty if no database exists to repair from. Txids below `listed_loss_end` were
//	                          listed as lost before the repair, and stay listed during it.
//
//	`branches`                After `cluster recover`: the mirror's branches, whose objects stay until their
//	                          `last` position has expired. A tombstone keeps the list.
//
//	`garbage`                 Removed references and their removal times. Each is deleted after `gc_grace`. For
//	                          replaced segments, `segments` gives in the order of `keys` the `last` txid, the
//	                          object `sizes`, and the sizes of the `history` section and its `directory`.
//
//	`verification`            Times of the last restore verification and the last read of every object. From
//	                          format 4 on, also that of the last scrub of `held`. `scrub_cursor` (format 5) has
//	                          the `txid` and `generation` before which the running scrub continues, its
//	                          `started_at`, and `repeated` if another follows.
//
//	`mirror`                  Only in a mirror, where only mirrored pieces follow `compacted`: the `store_epoch`,
//	                          the version of the `source` manifest, the `streams` whose mirrored indexes may have
//	                          those pieces (oldest owner first), the last `scrub` with its `started_at` and
//	                          `damaged_object_count`, and the `branches`, each with its `revision` and `last`
//	                          position. `missed_announcement` says that a followed tenant may lack periods.
//	                          Only the branch of a shortened tenant has `unreached`: the stream of the `recovery`,
//	                          and the `pieces` that it could not read. The others are in the branch's `remnants`.
//
// The id of a generation ends in `-undo` if its base is the state that an in-place restore replaced. Earlier
// releases started that generation after the restore, and used no suffix.
//
// # Witness
//
// `change-witnesses/<id>` has the bytes of one register copy. From the second revision on, it is written after both
// copies, on condition of its ETag, and before any node acts on the change. A manifest's version is its
// `owner.epoch`, then the stream epoch of a `writer` of that ownership, then its revision. If the witness has a
// later version than both copies, readers use it, and a node rewrites the copies from it. A missing, damaged or
// outdated witness is ignored and rewritten.
//
// Before the witness reaches an ownership epoch after the first, the same bytes go to `ownerships/<id>/<epoch, 10
// digits>`, which is never changed. If this marker exists for the epoch after a manifest's, no node loads or claims
// the tenant, and its latest state does not restore.
//
// # Version bounds
//
// An object in `manifest-bounds/<id>/` holds a committed version, and is only ever raised. No node loads or claims a
// tenant whose manifest precedes one of these. A missing or damaged one is ignored.
//
//	Name                                                  Version
//	----------------------------------------------------  --------------------------------------------------------
//	A hash of the manifest's `deleted_at`, `expires_at`,  The last that replaced these values. It is written
//	explicit `retention`, `limits` and `tokens`           before the witness.
//
//	`loaded`                                              That of a witnessed manifest at its last load, or its
//	                                                      last new pin. It covers the changes of earlier releases.
//
//	`change-witnesses/<id>.bound`, outside that prefix    That of the last change whose bound failed, or stalled
//	                                                      for 2 s.
//
// An expiry creates that last object with the tombstone's version and `final`, and then deletes the other bounds and
// the ownership markers. If it exists without `final`, they stay.
//
// # Gaps
//
// After a loss of its stream (package pack), the next node to load or claim a tenant commits one change: a gap, a
// generation with reason `accepted_loss`, and a new ownership epoch that starts at that generation's base. The gap
// stays until the generation before it expires.
//
//	Field                            Meaning
//	-------------------------------  -----------------------------------------------------------------------------
//	`parent`                         The last surviving position.
//	`base`                           The same database, 10^12 txids after the last txid in the store, and later
//	                                 than every lost commit.
//	`from_time`                      The first time at which a commit may be lost.
//	`generation`, `key`              The generation of `parent`, and the first pack that the lost log lacks.
//	`distance`                       Format 5: 10^14 in place of 10^12, after `cluster recover`. `key` is then the
//	                                 manifest's, or else the unusable object before which the tenant ends. In that
//	                                 case `base` less `distance` is the last known txid, and the branch whose
//	                                 `unreached` names the stream in `former_streams` has the txids after `parent`.
//	`recovered`                      Format 3: the last position after `parent` whose packs have returned.
//	                                 Segments before the gap lead to it, and it restores; `base` does not follow
//	                                 from it.
//	`former_streams`, `closed_time`  Format 3, if published txids follow `parent`: the other streams that have
//	                                 their packs, and the closed time of the last.
//
// # Unknown fields
//
// A manifest, archive or binding with an unknown field at any depth is not damage, and restores read it. A node does
// not rewrite it, and deletes nothing on its behalf. Calls that would change it fail with `internal` ("written by
// another release").
//
// # Invariants
//
// The encoder and the decoder both reject a manifest that breaks one of these.
//
//   - Every generation after the oldest has a parent. One with reason `recovery` was inserted later: it has the
//     later segments of its parent, and the `created_at` of the next generation, whose parent link is unchanged.
//   - A generation's segments are contiguous from its base. They end at the next base or at `compacted`, unless
//     recorded damage, a gap or a rewind explains the rest.
//   - Where a generation ends at the next one's base, their database checksums are equal.
package manifest
