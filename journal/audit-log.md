# Staff tokens and the audit log

## Problem

A trial as a platform engineer found that everybody who opened the console was `admin`, that a `DROP TABLE` by that token left no record, and that the log was one file on each node, which ended with the disk.

A record must be off its node before its action starts, or an erased disk hides the action. Yet a fork must keep its two rounds of PUTs, and audited calls must work in a store outage.

## Where a record becomes durable

Only the last option was built and measured.

| Option | Why not |
|-|-|
| A PUT before each action | A third round for each fork, and no staff SQL in an outage |
| A PUT beside the action | The action can take effect without its record |
| An entry of the node log | Replication is free, but packs, seals, recovery, compaction and the mirror would each need a kind of entry that has no tenant. A node without an epoch, which is when an operator accepts a loss, has no log. |
| A replica keeps a copy, and uploads it if the origin falls silent | Needs confirmations and failure detection |
| **Origin and replica both fsync and both upload; readers drop duplicates** | Chosen. It costs a second upload for each batch, and two peer calls for each audited call. |

The copy goes to the second replica after 100 ms, and to the store after another second. Two spool files of 128 KiB stay allocated, because the remedies for a full disk are audited calls.

Three nodes on MinIO with TLS, on a shared machine at load 74; 200 `SELECT`s over one connection to the owner, three times in turn:

| Token | p50, ms | p99, ms |
|-|-|-|
| Admin, not audited | 1.7, 1.7, 1.7 | 10, 13, 9 |
| Staff | 8.5, 6.8, 6.3 | 33, 23, 20 |

That is why the admin token's SQL is recorded only with `audit_admin_token_sql`: applications and benchmarks use that token.

## Queries

A node uploads at most every 5 s, so 400 busy nodes write up to 7 million objects a day. One node merges a level of 32 or more objects into objects of up to 4 MiB, twice. It is the first that has not failed over; two at once only make duplicates. A key has its object's first and last time, and an object starts with the hashes of its tenants and holders.

`BenchmarkQuery` has a million records of 20,000 tenants in 70 objects, in memory. A page of 100:

| Query | Objects read whole | ms |
|-|-|-|
| The last hour | 4 | 4 |
| No condition | 4 | 19 |
| A quiet tenant | 4 | 26 |
| A busy tenant | 28 | 132 |
| An unknown holder | 0 | 3 |

A query by tenant still reads one index for about 15,000 records of its period, and lists the keys from its start time on. At 100 forks a second that is over 1,000 indexes a day, so a page ends after 2,048 objects. Partitioning old days by tenant would remove that, and was not built.

## What a SQL record holds

Whole statements would put a customer's values in a log that outlasts a purge and that viewers read. So strings, blobs, arguments and comments go. Truncating a long request would let padding hide a statement, so it is refused. A record for each statement would cost a batch one fsync for each, under the write lock; a request has one.

## Tokens

- Staff tokens joined the list of agent tokens. Its cache was read only on demand, and kept in an outage. A node that had not read it for a week would then have accepted a token that was revoked meanwhile. Now a change is announced to every node, and a list with tokens is read once a minute.
- Refusing staff tokens in an outage would make a revocation absolute, but would send everybody back to the admin token when the audit matters most.
- An `admin` that issued staff tokens could act under another name, so only the admin token does. A tenant token instead carries its staff token.

## What failed

- Copies first waited for the format gate, which a restarted node opens up to 2 s after it serves. They are now always attempted.
- A last upload of 5 s, after the seal's 15 s, made a stop in a store outage miss its 20 s. It now ends 5 s after the first upload that has not succeeded.

## Cost with the other additions

`a9c15211` has this log, commit summaries, limits and usage. It ran alternately with 0.4 on 32 cores, with the scenarios side by side, so no single addition's cost is known from it. The host took 31% of the CPU time in its first run.

| | `a9c15211` | 0.4 |
|-|-|-|
| `fork --tenants 60`: p50, s | 0.337, 0.336, 0.336 | 1.06, 1.06, 1.07 |
| `churn --clients 6 --duration 20s`: creation p50, s | 0.320, 0.298, 0.298 | 0.760, 0.780, 0.797 |
| `one-server --size-scale 0.1 --duration 20s`: lag, s | 0.574, 0.398, 0.496 | 0.515, 0.545, 0.640 |
| Backup CPU, µs a transaction | 311, 271, 271 | 516, 511, 462 |
| Busy commit p99, ms | 410, 10.4, 9.7 | 9.8, 10.8, 9.1 |

## Rules in detail

| Field | Content |
|-|-|
| `id`, `time`, `node`, `tenant` | Which, when and where. A fork is recorded under its source. |
| `action` | The call's `operationId` in `openapi.yaml`, or `import`, `sql` or `past_sql` |
| `actor`, `client` | `admin`, `staff:ID` or `token:ID`, and the address that the entry node saw |
| `holder`, `role` | The staff token, if one is involved. `--holder` also matches an `actor`. |
| `outcome` | `started`, then in a second record `ok` or an error code. A diff, `create_token` and SQL have a second record only if the first may not be durable. |
| `details` | The request, receipt, ids and `undo_txid`, or the `statements`; never a token |

A SQL record has the distinct statements of a request, whether or not they then succeed. The log outlasts a purge, so it omits arguments and comments, and has `?` for each string and blob. Names and numbers stay; `tenant diff` shows what was written. A request with over 120 KiB of such text is refused. The SQL of `admin_token` is recorded only with `audit_admin_token_sql`. For other tokens, one record covers 10 minutes of reading the same past point or diff.

| Event | Result |
|-|-|
| A node is lost with its disk | Its replica uploads the records. With `log_replicas: 0`, the last 5 s are lost. |
| The store is down | Records wait on both nodes, up to 64 MiB on each, of which tenant and agent tokens get half. Then audited calls get `backlog_full`. |
| The disk is full | 256 KiB stay allocated, enough for about 100 calls in every 5 s. |
| The region is lost | The mirror has the records up to about 10 s earlier, and `cluster recover` keeps them. |
| An object is damaged | A page lists it in `damaged_objects`, and the command fails after printing the rest. |
