// Package lastcopy checks, before each delete and overwrite in a simulation, that the
// service does not destroy the last intact copy of a retained point. It reads the true
// content of the store and of all disks, and trusts no node's opinion of them.
//
// # The rule
//
// A point is one txid of one tenant. It is reconstructible if intact copies give a whole
// database at it, or at an earlier point together with every transaction in between.
// They may be anywhere, and a fork's base follows from its source's point. An action is a
// violation if a retained point is reconstructible before it and not after it.
//
// A damaged layer still leads to each point whose restore reads none of its damaged blocks: a block whose
// patches are all later, whose pages are truncated or have images in later layers, or with other txids' positions.
//
// # Evidence
//
// No service can know of damage that follows its last check. So the state after an action
// is judged with all recent damage undone: the damage of the last Options.EvidenceWindow,
// and that of a stall which the simulation announced with ExtendEvidence. The service is
// therefore at fault only if it would have seen the damage by reading the other copy.
//
// # Copies
//
// The service gives up a copy in two steps: it commits a replacement, and deletes the old
// bytes much later. The first step is the one that needs evidence, so a copy counts only
// until an intact replacement is committed:
//
//	snapshot, segment         while the manifest, or an intact archive of it, refers to it
//	piece of a pack           until the manifest refers to an intact segment with its txid
//	record in a node's log    the same, and until that disk's database is checkpointed past it
//	record in a replica log   until an intact pack or segment holds it
//	snapshot view             until the manifest refers to an intact snapshot of its txid
//	source of a fork          while the fork's manifest depends on it, or its own has the fork's pin
//	database file             always, at its checkpoint, if every page matches its checksum
//	sparse database file      the same, but only together with its base
//
// A retired database, view or log counts like any other. Memory is no copy.
// If no copy of a manifest is valid, its last known content applies.
// After a rollback of both copies, its witness applies.
//
// # Actions
//
// The rule applies to deleting or overwriting an object, to a manifest change that drops
// references, and to removing, truncating or renaming over a file. Two actions differ:
//
//   - A checkpoint overwrites an older state by design. It is a violation only for the point
//     before an in-place restore, which the service promises to keep for an undo.
//   - A write or delete that leaves a register with no valid copy is a violation by itself,
//     unless the other copy's damage is recent.
package lastcopy
