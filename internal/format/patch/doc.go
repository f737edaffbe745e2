// Package patch encodes a database page as its difference from the page's previous image.
//
// # Page patch
//
// A patch turns one page's previous image into its next image. It is stored only inside log frames and segments,
// which supply its length, the page size, a magic number and a checksum.
//
// The first byte is the header. Other values are reserved for later versions and are rejected.
//
//	Header  Type                                                             Bytes after the last operation
//	------  ---------------------------------------------------------------  ------------------------------
//	1       relative: needs the previous image                               keep their previous value
//	2       absolute: ignores the previous image; keep and copy are invalid  are zero
//
// Operations follow and fill the page from offset 0. Each starts with the unsigned varint `length << 2 | kind`. A
// length is at least 1, and no range extends past the page.
//
//	Kind  Name     Followed by                     Produces
//	----  -------  ------------------------------  -----------------------------------------------
//	0     keep                                     the previous image's bytes at the same offset
//	1     literal  `length` bytes                  those bytes
//	2     copy     source offset, unsigned varint  the previous image's bytes at the source offset
//	3     zero                                     zeros
//
// Example: `01 40 0d 61 62 63` keeps 16 bytes, writes `abc` and keeps the rest.
//
// A copy always reads the previous image, never the output. A relative patch is not idempotent and cannot detect a
// wrong previous image; the database checksum does.
package patch
