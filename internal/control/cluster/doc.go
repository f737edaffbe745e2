// Package cluster is a node's view of the other nodes: their records, their answers to probes, and calls to them.
// It has no leader: every decision is a compare-and-swap in the store.
//
// # Node record
//
// `nodes/<id>/index.0` and `.1` in the store hold JSON in a two-copy register: `version` (1), `node`, `url`,
// `stream_number`, and if set `failure_domain` and `draining`. Release 0.1 lacks these fields:
//
//	Field                    Meaning
//	-----------------------  -------------------------------------------------------------------------------------
//	`created_stream_number`  A stream that the node has created. If that stream has no index, the index is lost.
//	`registration_id`        Random text from the node's first start, which tells clusters with equal node ids
//	                         apart
//	`process_id`             The id of the process that registered last, by which a replaced process and its peers
//	                         detect the replacement
//
// Another node writes `removed`, for `node remove`. The next registration clears it.
//
// A node that writes format 5 or later also stores an alias, `nodes/~<id>/index` (`-<id>` in format 4, `_<id>` in 3), in a
// record of version 1. A starting node of an earlier release probes it. The receiver then raises the `version` of
// that node's record, which keeps it from serving.
//
// A node keeps unknown fields when it rewrites its record. If both copies are destroyed, it takes its stream number
// from the streams in the store.
package cluster
