// Package datadir keeps the files that tie a data directory to one node and one store, and refuses any other.
//
// # Data directory
//
//	`identity`
//	    `bilberry data directory, version 1, node <id>`. The running node locks it. A damaged one is rewritten
//	    if `store-binding` names the node.
//	`unused-batons`
//	    From a clean stop to the next start: the 24-byte ids of the SQL batons that no request has used. The 24
//	    bytes `end of the latest batons` follow those that a later owner may have accepted; an earlier release
//	    takes them for one more id. After `end of the unused batons` come the node's periods of ownership, in
//	    24-byte fields: a digest of tenant and first txid, digests of the batons accepted without their issuer,
//	    `end of an owner's period` and a checksum.
//	`store-binding`
//	    What the directory has seen of its store
//	`store-binding-versions`
//	    The manifest versions that it has seen
//	`processes`
//	    512 bytes of JSON: the id of the last process that was about to register, and the one that it was to
//	    replace
//	`log/<stream>-<epoch>/`
//	    The node's own log of one epoch
//	`log/<stream>-<epoch>.relocated-<n>/`
//	    Records of lagging tenants, copied so that older files could be removed
//	`replicas/`
//	    Copies of other nodes' logs (package protocol)
//	`quarantine/<owner>-<stream>-<epoch>-<random>/`
//	    Log files with commits beyond an accepted loss, and `report.json`. A purge gives its tenant's frames a
//	    payload of zeros.
//	`tenants/<id>/`
//	    One tenant's page store (package pagestore). The file `creating` holds a new tenant's name until its
//	    manifest exists. The empty file `standby` exists while the files follow another node's tenant. In a fork
//	    that an owner token made, the file `share` holds the id of the tenant whose share of the node it uses.
//	`tenants/<id>/backup/`
//	    Snapshot progress files (package snapshot), and spill files of backup jobs
//	`retired/<id>-<random>/`
//	    A former `tenants/<id>/`, until the collector has proved it redundant
//	`retired/<id>-<txid>-<time>.records/`
//	    Log files with a tenant's commits that an accepted loss gave up, or that damage kept from being
//	    confirmed. Only an operator or a purge removes them.
//	`salvaged/`
//	    Database files and log records that an earlier release found missing from the backup. Only an operator
//	    or a purge removes them.
//	`sync-probe`
//	    4 KiB that are rewritten every 2 s to test and time an fsync
//	`unstable-starts`
//	    In decimal, the number of consecutive epochs that have not served for 10 s. It is a hint, and absent for
//	    0.
//	`ballast`
//	    12 MiB of allocated blocks, freed if the disk is full at start-up so that the node can serve reads
//	`tmp/`
//	    Temporary files, removed at start-up
//	`audit-spool.{0,1}`
//	    Audit records of this node and of those whose log it copies, until the store has them: lines of a
//	    hexadecimal xxh3-64 and JSON, then zeros
//	`{usage-checkpoints,usage-summaries,verifications}-spool.{0,1}`
//	    Records that wait for their upload, as in the audit log's spool
//	`audit.log`
//	    The node's own audit records, for log shippers
//
// # Store binding
//
// `store-binding` is the line `bilberry store binding, version 1, checksum <xxh3-64 of the rest, 16 hexadecimal
// digits>` and then JSON. It is replaced once a second if it has changed, and at a clean stop. If it is absent or
// damaged, the node compares its tenant ids and the names of its logs with the store instead.
//
// `store-binding-versions` is the line `bilberry manifest versions, version 1`, and then lines of an xxh3-64, a
// space and the JSON that it covers: changes to `manifests`, in which a zero version removes a tenant. The node
// appends its changes once a second, and before it serves a tenant that is new to it. It skips a damaged line, and
// ignores the file without an intact `store-binding`.
//
//	Field                               Meaning
//	----------------------------------  --------------------------------------------------------------------------
//	`node_id`, `store_url`,             The node's settings, and the field of its record
//	`registration_id`
//
//	`peer_nodes`                        Up to 32 nodes that have proved to use the same store
//
//	`process_ids`                       The last 16 processes on this directory. A process states them on each
//	                                    replication connection, so that peers tell a restart from a replacement.
//
//	`location_id`                       The id by which the running nodes knew their store. Until it has reached
//	                                    the store, a restarted node serves its log copies to callers with this id.
//
//	`cluster`                           The last cluster record that the node accepted, without its nodes
//
//	`confirmed_time`                    The last time on which the clocks agreed, which becomes `since` in a range
//	                                    (package timerecord)
//
//	`expiry_time`                       A time that expiry has reached
//
//	`manifests`                         After a clean stop, the version (package manifest) of each owned tenant's
//	                                    manifest, and with revision 0 the ownership epoch of up to 256 that have
//	                                    moved away. The store must have reached it.
//
//	`stream.stop_marker`                Set after a clean stop. The store must have `writer-stops/<node>` if
//	                                    `store_url` has changed.
//
//	`stream.awaits_first_pack`          Set until the epoch has a pack, which precedes its first request. The
//	                                    store may then lack the epoch, if the stream has failed over from the
//	                                    previous one.
//
//	`stream.number`, `stream.epoch`     The node's last epoch
//
//	`stream.writer_id`                  From format 3, the writer id that the index must have in that epoch
//
//	`stream.stored_mark`                The last pack that the stored index covered. The store must have reached
//	                                    it.
//
//	`stream.published_mark`             The last published pack. The store must have it too if `store_url` has
//	                                    changed.
package datadir
