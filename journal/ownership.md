# Restart, failover and moves

These decisions came from counterexamples found while designing, not from measurements. `test/cluster` runs each case on real processes.

## Restart against failover

A restart must not rewrite 2,500 manifests, yet a failover claims tenants by rewriting them. If both start at once, each tenant has two owners.

- A successor pointer in each sealed stream: a dormant tenant's restore follows one pointer for every restart of its node, without bound.
- One index for the node's whole life: a returning node and the node that collects its old packs would compete for it.
- Chosen: one index for a run of epochs. From `sealed`, one compare-and-swap goes either to the next epoch or to `abandoned`.

## Finding a failed node's tenants

A list in the node record costs two more PUTs (about 140 ms) on every create and fork. An attach entry in the log costs one group commit, and reaches the index through the next pack or the seal. The same entry solves a second problem: after a move, the old stream's closed time keeps advancing, and a reader with the old manifest would take it as proof that no later commit exists. So closed time applies only while attached, and under the manifest's ownership epoch.

## Restore first, claim second

The first plan claimed a tenant by compare-and-swap and then restored it, so that only one node would download it. Counterexample: an object is damaged and not yet audited; the owner is down for 11 s; the claimer wins and cannot restore; the owner returns, sees another owner and deletes the only good copy. The claimer now restores first. Two nodes may then download one tenant, which rendezvous order makes rare.

## One recovery path

A fenced node could try to keep its open databases, but they may be ahead of the seal. It closes everything and runs the start-up path, so every restart tests that code.

A crashed node's log may also hold records beyond the seal, whose txids are then used again. Records are kept only up to one whose position, commit time included, equals the chain's. The checksum alone would not do: a client that repeats its lost write can produce the same bytes at another time.

## One log for all tenants

A file for each tenant would free space independently, but needs one fsync for each. With one log, a tenant whose snapshot is stuck would hold every file. So its records are copied aside once the released bytes exceed an eighth of `max_log_bytes`. In the test, 250 MB pass through a log with one lagging tenant and under 50 MB remain.

The first version of trimming looked only at each tenant's oldest record. After a relocation that record is in another log, so the tenant's newer records in the current log could have been trimmed. It was found by rereading, before the test existed.
