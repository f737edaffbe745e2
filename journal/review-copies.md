# Review of local copies, hydration and the in-place restore

The review read `control/localcopy`, the sparse page store, standbys and the in-place restore against their promises.
Each of the first six findings has a test in `test/lifecycle/moved_copies_test.go` that failed before its fix.

| Finding | Fix |
|-|-|
| A shared fork that moved over an undetected bit flip in its own segment could no longer read acknowledged rows. The former owner had them, but sparse retired files counted as holding nothing. | Such files are a substitute too. They read their absent pages from the store, and write nothing. |
| The same happened after a second failover during hydration, to a chunk that the second owner had fetched. | The same. A node that serves pages also replaces a state that fails. |
| A move left the view of a pending undo point behind. Over earlier damage, that point then did not restore. | A move uploads the snapshot first. Rebalancing skips the tenant meanwhile. |
| A failover did the same, also after the former owner had returned. | Its offer has the owner upload the point from the retired view. |
| A fork that stopped sharing was not hydrated while its database stayed open. | Its snapshot job starts the hydration. |
| A follow request that waited behind a step of a move named an earlier position. The standby retired its files and downloaded the database again. | It ignores such a request. |
| A backup job could open the files before the tenant had its manifest, and so skip the check of their role. This was found by reading, and has no test. | Loading holds the files' lock until then. |

## The tests that wait for the undo snapshot

The last release proved the undo point before it answered. Now the store has it only after an upload, so two tests wait
for that. The wait follows the design, but it hid the two undo findings, which lie inside it. One case remains: the store
was already damaged, and the owner's disk is lost before the upload ends.

## Without a finding

- Retention cannot pass an owner's base, because no later snapshot is uploaded before hydration ends. A snapshot that is
  marked as damaged stays a last resort for its other chunks.
- A standby replays only published transactions, and must arrive at the exact position, with its checksum and time.
- A page from a peer or retired copy is checked against hashes that sum to the position's checksum, and again after its
  transfer. A sparse copy's pages were checked when it fetched them.
- In a store outage, the replay of a sparse file fails with `unavailable` and retires nothing.
- The replaced foreign-key tests assert the new rules as strictly as the old ones asserted the refusals.
- The intermittent failure of a drain before an undeletion did not recur in 240 runs, 100 of them with other seeds.

## Left

- Two sparse copies that each lack a part of one 8 MiB range are not combined.
- A standby whose hydration stalls for a whole retention period is not replaced. A claim replaces its files.
- Dropping a table that refers to itself does not clear its deferred violations, so that commit fails.
