// Package register is a compare-and-swap record in the object store that
// survives one torn, lost or unreadable object.
//
// A register has two copies. A change is written to copy 0 and then to copy 1,
// each conditionally on its ETag, and only directly after a read found both copies
// valid and equal. The write to copy 1 is the commit point. So:
//
//   - when the overwrite of one copy starts, the other has just been read or
//     confirmed, and holds the last committed value or its successor;
//   - the highest valid revision is never older than a committed change;
//   - copies can differ at one revision only after copy 0 was lost or two calls
//     of Create have raced, and then copy 1 holds the committed one.
//
// Never delete a register that fences a writer: some stores accept If-Match on
// an absent key, so the fenced writer could create it again.
//
// # Register
//
// A register holds a mutable record, such as a manifest or a stream index, in two objects: `KEY.0` and `KEY.1`. Both
// have this layout. Integers are little-endian.
//
//	Offset  Size  Field
//	------  ----  ----------------------------------------------------------------------------------------
//	0       4     Magic number `BBRG`
//	4       4     Format version, 1
//	8       8     Revision, from 1
//	16      12    Random nonce of the change
//	28      4     Salt: zero in a change, random in a copy that replaced a damaged one. Readers ignore it.
//	32      8     Data size, n
//	40      n     Data
//	40 + n  16    xxh3-128 of all preceding bytes, big-endian
//
// Before every change a writer reads both copies, and repairs one that is missing, invalid, unreadable or outdated.
// Once a read finds them equal, it writes `KEY.0` and then `KEY.1`, each conditionally on its ETag. The second write
// commits the change. A creation needs no read. From format 5, the first revision of a manifest, or of an unused
// name's binding, goes to both copies at once. A creator that does not win both also checks the name's holder and
// directory entries, since it may have filled a lost copy.
//
// If no copy is valid, a writer that knows the record writes both again, conditionally, two revisions above the last
// that it knew. It deletes nothing.
//
//	State                                                             A reader gets
//	----------------------------------------------------------------  --------------------------------------------
//	Valid copies with different revisions                             The higher revision
//
//	Valid copies with one revision                                    `KEY.1`
//
//	One valid copy                                                    That copy; the other is reported as degraded
//
//	`KEY.1` absent, `KEY.0` absent, or truncated without showing a    Not found: creation did not complete
//	revision above 1
//
//	The same, with a `KEY.1` that is a prefix of a first revision,    Not found
//	for a manifest or a binding
//
//	No valid copy otherwise, including an unreadable one              `object_corrupt`
//
//	A valid checksum with an unknown version                          An error; the copy is never overwritten
package register
