// Package block encodes the compressed, checksummed unit of which segments and snapshots consist.
//
// # Block
//
// Segments, the pieces inside packs, snapshot chunks and chunk lists are concatenations of blocks. A block can be
// validated and decompressed alone. Integers are big-endian.
//
//	Offset  Size  Field
//	------  ----  ------------------------------------------------------------------------------------------------
//	0       4     Magic `BBLK`
//	4       1     Version: 1, 2 for a payload in columns, or 3 for one with commit summaries (package commitlog)
//	              or their bounds
//	5       1     Kind: 1 history, 2 merged, 3 directory, 4 pages, 5 chunk list, 6 page index, 7 runs, 8
//	              transactions, 9 layer index, 10 parity
//	6       1     Codec: 0 none, 1 zstd. Any other is "written by another release"; that leaves room for
//	              encryption, since all data and indexes are payloads.
//	7       16    Tenant id
//	23      8     First page (kinds 4 to 7), class (kind 10) or txid
//	31      8     Last txid or page, inclusive
//	39      4     Uncompressed payload size, at most 32 MiB
//	43      4     Stored payload size, n
//	47      n     Payload: see segment, layer and snapshot
//	47 + n  8     xxh3-64 of all preceding bytes of the block
//
// A payload in columns is the size of each column but the last, as varints, and then the columns. The sizes and each
// column are separate zstd frames. A parity block is a skippable frame, so its uncompressed size is 0.
//
// `bilberry inspect KEY` lists and validates the blocks of an object.
package block
