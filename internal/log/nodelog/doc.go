// Package nodelog is a node's log of all its tenants' transactions. It assigns
// commit times, finds a tenant's records again, and discards them once the
// backup covers them.
//
// # Log entries
//
// Integers are varints, and positions have the common encoding (docs/internals/format.md). Every entry starts with
// its kind and the 16-byte tenant id.
//
//	Kind                   Fields                              Meaning
//	---------------------  ----------------------------------  ---------------------------------------------------
//	1, record              position; part × 2 + final; patch   Up to about 256 KiB of one transaction. Only the
//	                       count; for each patch its page      final part has a time and checksum. Without it, the
//	                       number, size and bytes              parts are void.
//
//	65, record with        those of kind 1; its hashes         As kind 1. Written in format 2.
//	hashes                 (package segment)
//
//	33 or 97, record with  those of kind 1 or 65; nanoseconds  A final part. The recovery of the log gives it a
//	an uncertain time      by which its time may be ahead;     range (package timerecord). Written in format 2.
//	                       and behind
//
//	A record's kind plus   as that kind, with the changes and  A final part. Written in format 5.
//	16                     the page count of its summary
//	                       (package commitlog) after the
//	                       hashes
//
//	A record's kind plus   as that kind                        A final part whose time an agent has set, so that
//	8                                                          it may precede the closed time. Written in format
//	                                                           5.
//
//	36, time error         the node's time; nanoseconds by     As in kind 33, for an error that became known after
//	                       which it may be ahead; and behind   a commit was logged. One precedes each group of
//	                                                           commits. The tenant id is zero. Written in format
//	                                                           3.
//
//	2, attach              ownership epoch; position;          The tenant's transactions after the position follow
//	                       retained time or 0                  in this log. Earlier records are void unless they
//	                                                           lead to the position, or to the commit with the
//	                                                           retained time. A tenant with records of earlier
//	                                                           epochs writes its first one twice.
//
//	3, detach              ownership epoch; position; closed   The tenant's transactions in this stream end at the
//	                       time                                position.
package nodelog
