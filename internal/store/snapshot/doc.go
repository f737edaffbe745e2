// Package snapshot stores one database state as independently compressed, verified and retried chunks.
//
// # Snapshot
//
// A snapshot is the database at one txid, split into chunks of equal page count: 4 MiB for a database of up to 32
// MiB, otherwise 8 MiB. The limit is 131,072 chunks, or 1 TiB.
//
//	Object      Key under                               Content
//	            `tenants/<id>/snapshots/<generation>/`
//	----------  --------------------------------------  ----------------------------------------------------------
//	Chunk       `<index, 6 digits>-<xxh3-128>`          Blocks of kind pages, each with up to 128 KiB of
//	                                                    consecutive pages
//	Chunk list  `list-blocks-<xxh3-128>`                One block of kind chunk list, then the block index. It
//	                                                    exists only with more than 8 chunks; the manifest lists
//	                                                    fewer itself.
//
// From format 5, an empty tenant's first snapshot has no object: its one chunk is the manifest's `snapshot.inline`,
// in base64.
//
// A key contains the checksum of its content, so it never names different bytes. Page p is in chunk `(p - 1) /
// chunk_page_count`, and each block header names its pages.
//
// The chunk list's payload is a varint count and that many references. A reference is a varint key length, the key,
// a varint size and a 16-byte xxh3-128.
//
// # Block index
//
// Blocks of kind page index follow the chunk list in the same object. Their `first` and `last` are zero, and their
// payloads are read as one sequence:
//
//	Size                                      Field
//	----------------------------------------  --------------------------------------------------------------------
//	varint                                    Number of top pages, at most 192
//	varint each                               Page numbers to prefetch: the schema, each b-tree's root, and whole
//	                                          second levels of deeper trees
//	varint + 8, for each block of each chunk  The block's stored size, and the low 64 bits of the sum of its page
//	                                          hashes
//
// A reader requires that the sums add up to the low 64 bits of the database checksum, and that each block it reads
// has its sum. A snapshot of up to 8 chunks has no index: it is read whole, and the same sums are computed from it.
//
// A list named `list-<xxh3-128>` comes from an earlier release and has no index, so its snapshot is only restored as
// a whole. Earlier releases read the first block of either list and ignore the rest.
//
// # Progress file
//
// The uploading node appends one entry per confirmed chunk to the local file `<generation>.progress`. After a
// restart it keeps the longest valid prefix, reads each listed chunk back, and uploads the rest. The file is not
// fsynced, so a power loss can repeat the last chunks.
//
//	Size      Field
//	--------  ----------------------------------------------------------------------------------------------------
//	5         Magic `BSNP` and version 1
//	varint    Chunk index
//	variable  Reference to the chunk
//	16        Sum of the chunk's page hashes
//	16        xxh3-128 of the entry so far, plus a hash of the snapshot's key prefix, page size, chunk page count
//	          and position
package snapshot
