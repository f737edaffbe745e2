// Package segment encodes runs of one tenant's transactions.
//
// # Segment
//
// A segment holds consecutive whole transactions of one tenant as blocks. Compaction writes layers, which are
// segments in page order. This comment describes segments in txid order: a backlog at level 0, and any transactions
// that lack page hashes because they were committed in format 1. The parts are:
//
//	Part                                      Content
//	----------------------------------------  --------------------------------------------------------------------
//	History blocks                            Every record, in txid order. A block ends at the first record
//	                                          boundary after 256 KiB.
//
//	Directory block                           One entry per history block
//
//	Merged blocks, only from earlier          One composed patch per page, in page order, encoded as the parts of
//	releases                                  a single transaction with the segment's last position
//
//	Directory block, with those               One entry per merged block
//
// The sequence is split into objects at the first block boundary after 32 MiB, or after 4 MiB for the first 64
// objects of level 0. Their keys are `tenants/<id>/segments/<first txid, 20 digits>-<random>`. The segment's
// reference lists each object's key, size and xxh3-128, and the size of each part. A piece inside a pack is history
// blocks alone.
//
// A section of up to 2 MiB is read with one range GET. In a larger one, a txid, a time or a page takes two: the
// directory, then the block. Damaged bytes in one section leave the other readable.
//
// # History and merged payload
//
// Numbers are unsigned varints.
//
//	Field                     Content
//	------------------------  ------------------------------------------------------------------------------------
//	Counts                    Records, patches, bytes of the field column, bytes of the checksum column
//	Field column, per record  `part << 1 | final`; txid minus the previous record's (0 for the first); page count;
//	                          patch count; if final, commit time in nanoseconds minus the previous one in the
//	                          block; then per patch, its page minus the record's previous page, and its size
//	Checksum column           The 16-byte database checksum of each final record
//	Patch column              The patches, concatenated
//
// A version 2 history block has two columns. The first is the payload above, followed by a count. The second holds
// the hashes of that many records at the block's end. Version 3 adds the summary column (package commitlog).
//
// # Hashes
//
// A record's hashes are what a layer's tags (package layer) are computed from. Each is the low 64 bits of a page
// hash.
//
//	For             Content
//	--------------  ----------------------------------------------------------------------------------------------
//	Each patch      The page's new hash minus its previous one, 8 bytes. For an absolute patch also the previous
//	                hash, as a varint.
//	A final record  The sum of the hashes of the pages that the transaction removed, as a varint
//
// # Directory payload
//
// The entry count, then per block these unsigned varints: stored size, first txid, last txid, last commit time (0 if
// no transaction ends in it), lowest page, highest page (both 0 if it has no patch).
package segment
