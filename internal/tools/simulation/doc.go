// Package simulation runs whole nodes under simulated time, with a seeded mix of every operation
// and every fault, and checks the promises. docs/internals/testing.md shows how to run and debug a seed.
//
// # Operations and faults
//
//   - Operations: Writes, in bursts and in bulk; reads of the present and the past; create, import, export,
//     download, point, fork, chains of expiring forks, reset, in-place restore and undo, delete, undelete, name
//     reuse, move, drain, snapshot, compact, verify, sync, accept-loss. Every fifth seed also purges tenants, and
//     searches the disks and both buckets after each receipt. Several may race on one name. Short retentions bring
//     expiry, and low thresholds bring sparse copies and standbys.
//   - Process: Kill, power loss, clean stop or pause, at a random time, store request or file call, during a
//     restart or hydration; all nodes at once
//   - Network: Partitions in one or both directions, reset connections, a node cut off from the store
//   - Store: Every emulator fault, and outages
//   - Damage: A deleted, truncated, flipped or unreadable snapshot chunk, segment, pack or record copy; both copies
//     of a record; a segment corrupted as it is uploaded; a stream index, manifest or name rolled back in both
//     copies. It may stay undetected for several rounds.
//   - Lasting: Isolated replicas, a hidden seal, a stalled snapshot or hydration, a throttled fork, a late log copy
//   - Disk: Erased, rolled back, slow or full; several erased at once; a flipped byte in a log or database; lost
//     writes to database files; a failed fsync
//   - Clock: A step of one node, all nodes or the store, from 5 s to more than the retention; a suspension of every
//     machine
//   - Settings: A shorter retention and gc_grace than the other nodes have
//
// # Violations
//
// A trace names each violation by one of these kinds.
//
//   - txid_meaning, fork_content, restore_content, wrong_point: A txid has one content, checksum and commit time,
//     also after an accepted loss, in a fork and after an in-place restore or reset.
//   - wrong_content, partial_file: A file or query result matches its own history. A file also matches its receipt
//     and passes integrity_check. A failed restore leaves none.
//   - lost_write, position: No call sees an earlier txid than a completed one did. backup_txid never decreases, and
//     sync covers earlier commits.
//   - not_durable: When a client sees a txid, two of its log's disks have fsynced it or the store has it.
//   - local_damage: Without a disk fault, no node finds its files damaged, and no power loss would damage a
//     database.
//   - unexplained_txid, refused_effect: Each txid and tenant comes from one request that was not refused.
//   - split_name, deleted_tenant_served, tenant_vanished: A name has one live tenant, which appears and disappears
//     only on request.
//   - intact_point_failed, damage_not_named: A published txid restores from the store, or the error has the key of
//     an object that a fault damaged.
//   - listed_point_failed, unlisted_loss, false_damage: After verify, or during a repair, a txid that fails is not
//     in restorable. After verify it is in lost. Nothing is reported without a cause.
//   - log_discarded: While no disk has failed, a damaged pack loses nothing.
//   - undo_failed: undo_txid restores, whatever was damaged before the in-place restore.
//   - timestamp_meaning, timestamp_untrue, time_not_closed: A timestamp's answer never changes and is right within
//     3 s of true time. A node's refusal names its last candidate. An idle or cleanly stopped cluster has closed
//     every second older than 10 s.
//   - false_uncertainty: Only a clock fault, or two machines that are down together, make a timestamp uncertain.
//     The candidates hold the right txid.
//   - fork_not_deleted, shared_object_leaked: A fork is deleted when its lifetime ends. No pin or shared object
//     outlives its last fork.
//   - promotion_incomplete: At the commit point of store promote, the target has every manifest and pack of the
//     source. The simulation then aborts the move.
//   - mirror_behind, mirror_lost_point, recovery_failed, mirror_not_fenced, mirror_wrote_source: Every third seed
//     runs mirror processes that are killed, duplicated and given a failing store, with drills throughout. What a
//     drill restores obeys the rules above, and stays restorable until it expires. A recovery continues from the
//     mirror's last txid, and no process changes its result. A healed mirror reaches its source. No node serves the
//     recovered bucket.
//   - early_expiry: Nothing expires within the retention that the tenant was created with. An unanswered creation
//     that is never seen live counts as a deletion.
//   - switch_without_snapshot: Only damage to the store or an accepted loss supersedes the generation of a switch.
//   - drained_node_has_tenant, parent_link, publication_lag: A drained node owns nothing. Each generation names the
//     previous one at its base txid, or after an accepted loss the one that holds the last surviving txid. A
//     healthy cluster publishes a commit within 4 s.
//   - unread_replacement and others: A node skips no safeguard. go doc ./internal/tools/simulation/invariant has
//     the rules.
//   - last_copy_*: No delete or overwrite, in the store or on a disk, destroys the last intact copy of a retained
//     txid. go doc ./internal/tools/simulation/lastcopy has the rule.
//   - node_not_ready, node_degraded, tenant_unavailable, tenant_unprotected, verify_failed, sync_failed,
//     remove_failed, stop_timeout: The cluster recovers. Only a tenant that lost both its backup and its files, or
//     a fork whose shared objects are damaged, may stay down, with an error that names the damage.
//   - crash, deadlock, goroutine_leak: The process ends normally, and a killed node leaves no goroutine.
package simulation
