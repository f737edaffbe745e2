// Package pack defines the stored formats of a stream: packs, seals and the index that summarizes them. It does no
// I/O.
//
// # Packs, seals and the stream index
//
//	`streams/<node>/<number>/packs/<epoch, 10 digits>-<sequence, 12 digits>`
//	    a pack or a seal; both numbers start at 1
//	`streams/<node>/<number>/segments/<epoch>-<log offset>/`
//	    from format 5, the objects of a bulk transaction in a seal, or of one that the store refused under the
//	    tenant's prefix for 2 s. Compaction rewrites it, and it is deleted `gc_grace` after its piece.
//	`streams/<node>/<number>/index.0`, `index.1`
//	    the index, inside a register
//	`streams/<node>/<number>/abandoned`
//	    an index with only a state and an epoch. It keeps the owner from reopening an abandoned stream whose
//	    index was rolled back. No tenant is claimed before it exists.
//	`streams/<node>/<number>/collected`
//	    an index with only a state, an epoch and a mark, written before packs are deleted ahead of an earlier
//	    one. A reader whose index has a lower mark lists the packs.
//
// Integers are unsigned varints unless a size is given. A string or list starts with its length. A tenant is 16
// bytes. Positions and checksums (xxh3-128) have the common encodings (docs/internals/format.md). A segment
// reference is a string with the same JSON as in a manifest.
//
// # Pack and seal
//
//	Field               Size  Content
//	------------------  ----  ------------------------------------------------------------------------------------
//	header              5     `BBPK`, version 2, or 3 with announcements; 1 before format 5
//	data                      inline segments in tenant order, each with its own checksums
//	directory                 node, stream number, epoch, sequence, confirmed sequence, progress, list of events;
//	                          from version 2, the times; in version 3, a list of (tenant, manifest revision, 1
//	                          after a revocation or deletion and otherwise 0) that announces changes to a mirror;
//	                          in a seal, then the whole sealed index
//	data checksum       16    covers the data
//	directory length    4     little-endian
//	directory checksum  16    covers everything before it except the data
//
// `gc_grace` after the last reference to its data, a seal is overwritten with one that has no data, events or
// tenants. The pack at the mark of an open index is not collected, so it shows the end of the stream after a
// rollback of the index.
//
// The confirmed sequence proves that all packs of the epoch up to it were stored intact. A pack without events
// follows the last commit after two pack intervals, to confirm it, and then every 5 s, to close time. A seal closes
// time up to its sealer's clock.
//
//	Progress field                         Meaning
//	-------------------------------------  -----------------------------------------------------------------------
//	closed time                            no unshipped commit of an attached tenant is at or before it
//	scanned offset                         no unshipped log entry is below it
//	list of (tenant, offset, closed time)  exceptions from both; the largest time means that only uncommitted
//	                                       parts are unshipped
//	list of (node, offset)                 what each copy of the log has fsynced
//
// An event is kind, tenant, ownership epoch and head position, followed by:
//
//	Kind       Fields
//	---------  ---------------------------------------------------------------------------------------------------
//	1, piece   transaction count - 1, length, then the offset from the start of the pack, or a segment reference
//	           if the length is 0
//	2, attach  none
//	3, detach  the tenant's final closed time
//
// # Index
//
//	Field                       Content
//	--------------------------  ----------------------------------------------------------------------------------
//	header                      `BBIX`, version 3. Before format 5: 1; 129 if there are losses; 2 if there are
//	                            removals (5 bytes)
//	state                       1 open, 2 recovering, 3 sealed, 4 abandoned
//	epoch, writer id, replicas  the writer id is random; replicas is a list of strings
//	mark, progress              the sequence and progress of the last pack that the index covers
//	tenants                     list of (tenant, list of former attachments, latest attachment), in tenant order
//	seals                       list of (epoch, sequence)
//	runs                        list of (epoch, first sequence, count - 1, release time or 0): packs that are not
//	                            deleted yet, and seals that are not emptied yet
//	losses                      except in version 1: list of (epoch, first sequence without an intact pack, end
//	                            offset of the log, end time)
//	removals                    in versions 2 and 3: list of (epoch, end offset of the log, list of the removed
//	                            nodes whose copies its seal took for empty)
//	times                       in version 3: the times
//	checksum                    covers everything before it (16 bytes)
//
// An attachment is ownership epoch, flags (1 attached, 2 interrupted), head position, final closed time (0 unless
// detached or interrupted), the number of transactions in its pieces, and the list of pieces. A former attachment of
// ownership epoch 0 keeps pieces that compaction skipped after a damaged pack or an accepted loss; its head has only
// a txid and a time.
//
// A piece is its transaction count, its last commit time less that of the previous piece, and a tag. `tag % 4`
// selects the remaining fields:
//
//	Form  `tag / 4`                           Fields
//	----  ----------------------------------  ----------------------------------------------------------------
//	0     sequence less the previous piece's  length; it starts where the last encoded piece of that pack ends
//	1     the same                            offset, length
//	2     sequence                            epoch, offset, length
//	3     0                                   segment reference
//
// A piece of length 1 stands for transactions in a lost pack. Reading it fails and names that pack.
//
// In an epoch with a loss, an object without an intact directory is neither overwritten by the seal nor collected,
// because its blocks may be the last copy of a transaction. It stays, even after a purge, until an operator deletes
// it.
//
// An index or directory that matches its checksum and does not parse belongs to another release. It is never
// overwritten.
//
// # Times
//
// A range (package timerecord) is `first`, `last`, `offset` in two's complement, `until` and `since`.
//
//	Field                             Meaning
//	--------------------------------  ----------------------------------------------------------------------------
//	list of (tenant, list of ranges)  what the tenant's manifest may lack. A reader merges those of the index and
//	                                  of each later pack.
//	list of ranges                    where the writer's clock may be ahead, after the closed time. One with a
//	                                  positive `offset` bounds the lag of every tenant's unchecked commits, if
//	                                  that exceeds 2.1 s.
//	unchecked after                   0, or the commit time after which the store's answers were too slow to rule
//	                                  out a pause
//
// # Losses
//
// A seal records a loss if it lacks a quorum of log copies, if the log ends below what a pack has shipped, or if the
// index was rebuilt. It follows the last stored pack, not the first free slot, and interrupts every attachment. No
// commit time of the epoch exceeds the end time. An emptied seal keeps the loss of its epoch, and a rebuilt index
// records one for each epoch whose seal is missing.
//
// A tenant needs a gap (package manifest) if its attachment is interrupted or absent, unless its manifest's `writer`
// is of a later epoch than the last loss.
//
// # Repaired packs
//
// A log replica writes a damaged, uncompacted piece again at its former byte range. If the pack was absent or
// truncated, the result has the header, those pieces, `BBRP` and a checksum of all that, and no directory. `bilberry
// inspect` calls it a `repaired_pack`. The index's pieces read from it, and everything else treats it as a damaged
// pack.
package pack
