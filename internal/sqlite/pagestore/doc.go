// Package pagestore is a multi-version store for the pages of one SQLite database.
//
// Readers hold a View of one txid. The single writer has a private Transaction,
// whose commit appends page patches to a Log and publishes new page versions. A
// background checkpoint moves durable versions through a journal into the
// database file, saving undo images for views that still need the old pages.
// Every page read from disk is checked against a stored hash, and that hash against
// a digest in memory, which Open ties to the database checksum.
//
// The database file may be sparse. Its absent pages are then read from a remote base and kept.
//
// # Local database files
//
// These files are in a tenant's directory on its owner. Fixed-width integers are big-endian. Positions and page
// hashes have the common encodings (docs/internals/format.md).
//
//	File                                      Content
//	----------------------------------------  --------------------------------------------------------------------
//	`database.sqlite`                         The SQLite file as of the last checkpoint; later commits are in the
//	                                          node log. It is not always one whole state.
//	`database.sqlite.hashes`                  Header and page hashes. Without it the directory holds no database.
//	`database.sqlite.sparse`                  Exists while the database file lacks pages.
//	`checkpoint.journal`                      The pages of the running checkpoint.
//	`pages-view-<name>.state`                 A snapshot view.
//	`pages-view-<name>.undo`, `.undo.hashes`  That view's old page images: sparse, laid out like the first two
//	                                          files, without a header.
//	`pages-temporary-*`                       Removed when the database is opened.
//
// # Hash file
//
//	Offset                  Content
//	----------------------  --------------------------------------------------------------------------------------
//	0                       `BBPH`, then version byte 1
//	5                       Page size (varint), position, journal size (varint), journal sum (16 bytes), zero
//	                        padding
//	496                     xxh3-128 of bytes 0 to 495
//	4096 + 16 × (page − 1)  Page hash
//
// A journal size above zero means that the database reaches the position only once the journal is applied. The
// header is one 512-byte sector, which the disk must write atomically; a torn header is reported as damage.
//
// The page hashes must sum to the checksum of the header's position, which is checked whenever the database is
// opened. From then on memory holds a digest of every 64 hashes (4 MB for 60 GB), and each read checks the page
// against its hash and the hashes against their digest. So files that agree with each other but are older or
// foreign, as after lost writes, are damage too, and are rebuilt from the backup. Spill and undo files are checked
// in the same way.
//
// # Sparse state
//
// A sparse database file has holes for its absent pages. They still have their image of the base, a position in the
// backup, and are fetched when needed. A page is fetched before a transaction changes or truncates it.
//
//	Field                            Encoding
//	-------------------------------  -------------------------------------------------------------------------
//	Prefix                           `BBPS`, then version byte 1
//	Base                             Position
//	Sum of the absent pages' hashes  16 bytes
//	Bitmap of absent pages           Pair count, then pairs of a 64-bit word and its repeat count, all varints
//	Checksum                         xxh3-128 of all preceding bytes
//
// The hashes of the present pages plus that sum give the header's checksum. The sum must reach zero with the last
// absent page, and the file is then removed. It is replaced by rename after the fetched pages are synced: 2 s after
// a fetch, and before each checkpoint.
//
// # Journal
//
//	Field                                  Encoding
//	-------------------------------------  ------------------------------------------------------------------
//	Prefix                                 `BBPJ`, then version byte 1
//	Runs, up to the header's journal size  First page (4 bytes), page count (4 bytes), at most 1 MiB of pages
//
// Its checksum is the header's journal sum: the sum of its page hashes.
//
// # Snapshot view state
//
// The file is replaced by rename, after the undo files are synced and before the database changes.
//
//	Field                                               Encoding
//	--------------------------------------------------  ----------------------------------------------------------
//	Prefix                                              `BBPV`, then version byte 1
//
//	State that the view reads                           Position
//
//	Highest txid of the database file for which the     Varint
//	undo images suffice
//
//	Bitmap of pages in the undo file                    Word count, then 64-bit words, all varints; page *p* is
//	                                                    bit *p* mod 64 of word *p* / 64
//
//	Checksum                                            xxh3-128 of all preceding bytes
package pagestore
