// Package protocol holds the state machines of log replication: Leader, Copy,
// Watcher and Recovery. They use no I/O, goroutine or clock, and are not safe
// for concurrent use. A driver delivers messages, ticks and I/O results.
// Messages may be lost, duplicated or reordered. Ticks affect only liveness.
//
// # Replication formats
//
// Messages and replica metadata share one envelope. Integers in a body are unsigned varints. A string is its length
// and its bytes.
//
//	Bytes  Field
//	-----  ---------------------------------------------------
//	4      Magic number: `BBRM` (message) or `BBRC` (metadata)
//	1      Version: 1
//	4      Body size, little-endian, at most 2 MiB
//	4      CRC-32C of the body, little-endian
//	size   Body
//
//	Structure      Fields in order
//	-------------  -----------------------------------------------------------------------------------------------
//	Message body   kind, flags, request, round, load ID, start, offset, synced, sender, receiver, log id, proofs,
//	               the sender's time if flagged, log frames to the end of the body
//	Metadata body  log id, base offset, flags (0 or fenced), proofs
//	Log id         owner node, stream number, epoch
//	Proofs         count (at most 4,096), then node and fsynced offset for each
//
// Flags: 1 present, 2 fenced, 4 gap, 8 verified, 16 alive, 32 leaving, 64 released, 128 full, 256 time. Only a
// status has a time, from which an owner learns that its clocks were paused. In an append, `synced` is the number of
// bytes below `start` that the copy should keep until they are compacted. The owner's state gives that number in
// `offset`. A frames reply without frames has the next offset that the copy holds in `start`, or 0.
//
//	Request kind  Reply kind  Purpose
//	------------  ----------  ------------------------------------------------------
//	1 append      2 status    Frames, heartbeats and ownership rounds
//	3 query       5 state     Describe a copy, and whether the owner is alive
//	4 fence       5 state     Stop a copy and describe it
//	6 read        7 frames    Read a fenced copy
//	8 sealed      none        Read the seal from the index, and then remove the copy
//
//	Path in the data directory                       Contents
//	-----------------------------------------------  -------------------------------------------------------------
//	`log/<stream number>-<epoch>/`                   The node's own log files
//
//	`replicas/<owner>-<stream                        Metadata, replaced by rename. Without it, the copy has no
//	number>-<epoch>/metadata`                        fence and no proofs.
//
//	`replicas/<owner>-<stream number>-<epoch>/<base  The copy's log files. A directory below the metadata's base
//	offset>/`                                        keeps earlier, uncompacted frames.
package protocol
