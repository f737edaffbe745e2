// Package timerecord finds which of a tenant's commit times are uncertain, so that its stream can publish that.
// It also reads the time records, in which formats before 5 store those ranges.
//
// # Uncertain times and time records
//
// A range states that some of a tenant's commit times are uncertain. Times are nanoseconds since the Unix epoch. A
// tenant has at most 1,024 ranges, ordered by `first`; beyond that the oldest are merged.
//
//	Field            Meaning
//	---------------  ---------------------------------------------------------------------------------------------
//	`first`, `last`  The range holds the commits with these commit times, inclusive.
//	`offset`         Each of them was really made between its commit time and that time plus `offset` nanoseconds,
//	                 which may be negative.
//	`until`          Timestamps from this one on are not affected. If it is absent, the clocks still disagreed,
//	                 and a range with the same `first` and sign replaces this one.
//	`since`          Timestamps before this one, on which the clocks last agreed, are not affected. Optional.
//
// A reader resolves a timestamp by commit time. It then finds the lowest and the highest txid that it could get by
// moving the commits of each range, without changing the order of commits. If the two differ, they are `from_txid`
// and `to_txid` of the error `timestamp_uncertain`.
//
// If the highest is the last published commit, and a range of the tenant or of the stream's writer can move a time
// after the closed time to the timestamp or before it, unpublished commits are candidates too. The owner then gives
// its last commit as `to_txid`, and a command without a node gives 2^53 - 1.
//
// # Where ranges are stored
//
// A range is in the pack or seal that publishes its commits, and in each later pack and index until
// `uncertain_times` in the manifest has it. Every manifest write of an owner, a claim or a handoff adds the
// published ranges. A node sends a range that it finds later to the tenant's current owner. A reader reads the
// stream, then the manifest.
//
// If only slow answers of the store have followed a tenant's last commits, the target of a move publishes a range
// without `until` for them. After a fast answer it sets `until`, to `first` if there was no pause.
//
// Only another clock shows that a machine was paused. So a group of commits waits for an answer of a log replica,
// and the PUT of a pack is presigned to expire at most 1.1 s after the node's time. If the store refuses that or
// ignores expiry, a GET of the absent key `streams/<node>/<number>/clock` precedes each pack with new entries. A
// seal gives a range up to its own time to each commit that neither the store nor a surviving process of the owner
// or a replica has checked.
//
// # Time records
//
// Formats before 5 store ranges in the register `time-records/<tenant id>`, and a node still writes it before each
// pack and seal until format 5 opens. Its data is an envelope with magic `BBTR` and version 1 around a JSON array of
// ranges. The ranges of a stream's writer are under the first 16 bytes of the SHA-256 of `node/<node id>`.
//
// Readers merge that register, its copy `time-witnesses/<tenant id>`, and the register `time-witnesses/<tenant
// id>.{0,1}`. If a record has no valid copy, timestamps fail with its key. At each load and audit, the owner adds
// its ranges to the manifest and rewrites damaged copies.
package timerecord
