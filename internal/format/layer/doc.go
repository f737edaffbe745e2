// Package layer encodes consecutive transactions in page order, so that one page at any txid can be read and
// verified alone. Every hash in this package is the low 64 bits of a chain.Checksum, and sums are modulo 2^64.
//
// # Layer
//
// A layer is a segment in page order. One page at any of its txids can be read with one request and verified alone.
// It consists of version 2 or 3 blocks, in this order:
//
//	Part           Content
//	-------------  -----------------------------------------------------------------------------------------------
//	Run blocks     Every patch, by page and then txid. A block ends at the first run boundary after 128 KiB.
//	Table blocks   The position of every transaction, about 6,200 to a block
//	Index blocks   One entry for each block above, with the pages that it holds
//	Parity blocks  Only after a merge that gives 128 blocks or more: the XOR of the even run and table blocks as
//	               stored, padded with zeros, and that of the odd ones
//
// The parts are split into objects like those of any segment. The index and parity end the last object, and both
// count in `index_size`. The reference's `layer` field holds `index_size`, `index_checksum` (xxh3-64 of the
// uncompressed index), `base_checksum` (the database checksum before the first transaction), `raw_bytes`,
// `patch_count` and `commit_bounds`.
//
// Below, a hash or checksum outside a position is its low 64 bits, stored big-endian. Sums are modulo 2^64.
// Other numbers are varints, and signed ones are zigzag-encoded.
//
// # Runs and tags
//
// An image is an absolute patch. A run is up to 32 KiB of consecutive patches of one page. An image always starts a
// run.
//
// A run's tag is the sum of `w(txid) × (new page hash − previous page hash)` over its patches. A page that did not
// exist has the hash 0. The weight `w(x)` is:
//
//	x = (x xor x >> 30) × 0xbf58476d1ce4e5b9
//	x = (x xor x >> 27) × 0x94d049bb133111eb
//	w = (x xor x >> 31) or 1
//
// The database checksum is the sum of the page hashes. The tags of a layer therefore add up to the sum of `w(txid) ×
// (checksum − previous checksum + truncated hash)` over its table. The truncated hash is the sum of the hashes of
// the pages that the transaction removed.
//
//	When                     Check                                               Shows
//	-----------------------  --------------------------------------------------  ---------------------------------
//	A point is opened        Each layer starts from the checksum at which the    No layer is missing or out of
//	                         previous one or the snapshot ends, and the last     order.
//	                         reaches the point's.
//
//	An index is read         It matches `index_checksum`, and the tags of its    No run is missing, so a page that
//	                         run blocks add up to those of its table blocks.     it does not list is unchanged.
//
//	A block is read, and in  The entry that is derived from the block equals     The page sets and tag sums are
//	the scrub                the index's.                                        those of the data.
//
//	A page is read           Each run from the page's last image is applied,     The base, the patches and their
//	                         every version is hashed, and the tags are           txids are those that were
//	                         compared. That continues through the first run      committed.
//	                         that passes the txid.
//
// These checks detect faults, not forgery. A full restore skips the last one and checks the whole database checksum.
//
// # Run block
//
//	Column   Content
//	-------  -----------------------------------------------------------------------------------------------------
//	Runs     Per run: its page minus the previous run's (0 for the first); patch count × 2, plus 1 if it has a
//	         previous hash
//	Txids    Per patch: its txid minus that of the patch before it in the block, or minus 0. Signed for the first
//	         patch of a run.
//	Sizes    Per patch: its size
//	Tags     Per run: its tag; then the page's hash before the run's image, unless that is 0
//	Patches  The patches, concatenated
//
// # Table block
//
//	Column     Content
//	---------  ---------------------------------------------------------------------------------------------------
//	Times      Per transaction: its commit time minus the previous one in the block, or minus 0
//	Changes    Per transaction: its page count minus the previous one in the block, signed; its truncated hash, as
//	           a varint
//	Checksums  The checksum before the first transaction; then the whole 16-byte checksum after each
//	Summaries  Only in version 3: the summary column (package commitlog)
//
// # Index
//
// The index is cut into blocks of 4 MiB. It starts with the sizes of the first two of these parts.
//
//	Part                Per run block                                          Then per table block
//	------------------  -----------------------------------------------------  -----------------------------------
//	Fields, after the   Stored size; uncompressed size; first page minus the   Stored size; first txid; last
//	two block counts    previous block's last; last page minus the first;      position. In version 3, the bounds
//	                    lowest txid; highest minus lowest; the first page's    (package commitlog) of each follow
//	                    first txid minus the lowest; 0, or 1 plus the          the last, as strings.
//	                    distance from that txid to the first page's first
//	                    image; size of the page set
//
//	Hashes              The sum of its tags                                    The checksum before it; its share
//	                                                                           of the layer's tags
//
//	Page sets           Per page: its distance from the previous one (0 for
//	                    the first) × 2, plus 1 if the block has an image of
//	                    it
//
// # Damage
//
// A repair recovers one even and one odd block from the parity, if the index is intact. Otherwise:
//
//	Damaged block                          Lost txids
//	-------------------------------------  -----------------------------------------------------------------------
//	Index or parity                        None: it is derived from the other blocks, and checked against
//	                                       `index_checksum`. If another block is damaged too, the loss starts at
//	                                       the layer's first txid.
//
//	Table                                  Its own but the last
//
//	Runs of one page, which has a later    From its lowest txid to that image
//	image in the layer
//
//	Other runs                             From its lowest txid to the next snapshot, except where the block's
//	                                       pages are truncated or have images in later layers of the generation.
//	                                       Beyond 16 ranges for one object, the last includes the rest.
package layer
