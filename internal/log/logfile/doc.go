// Package logfile stores an append-only sequence of checksummed frames,
// addressed by byte offset. The owner and the replicas of a node log hold the
// same frames at the same offsets.
//
// # Log files
//
// A log is a directory of preallocated files named `<sequence>.log`, of 1 to 64 MiB. Log offsets count frame bytes
// only, so they are equal on the owner and its replicas. Fixed-size integers are big-endian. A file of zeros is
// unused. The last file may have only a header.
//
//	Bytes  File header
//	-----  -----------------------------
//	4      `BBLF`
//	4      Version, 1
//	8      Log offset of the first frame
//	8      xxh3-64 of the fields above
//
//	Bytes  Frame
//	-----  ----------------------------------------------------------
//	4      Payload size, 1 byte to 512 KiB
//	8      xxh3-64 of the payload, seeded with the frame's log offset
//	size   Payload: one entry
//
// The file `end` has the layout of a file header, with the magic number `BBLE` and an offset up to which the log was
// fsynced. It is rewritten about 20 ms after an fsync of the log, or at once with `log_replicas: 0`, and fsynced a
// second later. If it is absent or invalid, that offset is 0.
//
// Above that offset, the log ends at the first invalid frame that an interrupted write explains: its size is out of
// range, its last byte is zero, or its part of a 512-byte sector is all zeros. Any other invalid or missing frame is
// damage, and does not end the log. Opening a log writes the frames above that offset again, since they may be what
// a failed fsync left in the page cache.
package logfile
