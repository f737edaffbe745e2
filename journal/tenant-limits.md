# Tenant limits

A platform could not sell plans: nothing bounded a tenant's size or forks, and the fork of a tenant with one day of retention got 30 days.

## Size

| Option | Result |
|-|-|
| SQLite's `max_page_count` | It is a setting of each pooled connection, misses restores and resets, and refuses a deletion from an FTS5 table, which adds pages. |
| Exempt every deletion | A trigger on `DELETE` can insert without bound. |
| **Compare page counts at the commit** | Chosen. One check covers SQL, revert and table restore; a restore compares its target. Deletions get bounded headroom. It costs an uncontended lock for each commit, which lets `PATCH` wait for a commit that the former limits admitted. |

A followed tenant's commits have already happened, so refusing them would only stop their backup. The limits refuse its cutover instead.

## Forks

The quota has to hold under concurrent forks, across a failover, and for forks of forks, without a third round of PUTs.

| Option | Result |
|-|-|
| Count the source's pins | A permanent fork drops its pin, and a deleted shared fork keeps it. |
| List `forks/` at each fork | The work grows with the history, and concurrent forks all pass. |
| Refuse at the pin | The fork has its manifest and name by then, so each refusal leaves a deleted tenant. |
| **Slots in the first source's manifest** | Chosen. Its owner decides in memory after the check of the name. The pin's write stores the slot; for a fork of a fork, a second manifest is written beside it. |

A deletion does not call the source, since that call could be lost. A full quota reads the manifests of its slots instead, once for all waiting forks. So a refusal costs up to `max_fork_count` reads, and a pipeline that deletes its forks pays about one read for each.

A fork by an owner token takes read, write, write, read, as one without a quota does. A fork of a shared fork sometimes showed more rounds, and I first blamed the slot. The trace has its two PUTs in the same rounds as the pin's; the name's PUTs came later, after the reads of the ancestors.

## Later changes

A fork copied its source's limits once. After `block_writes` and a limit of 100 kB on the source, a customer's fork still took a 500 kB insert. An undeleted fork, and one that recovery had completed, had no slot.

| Option | Result |
|-|-|
| Ask the source at each commit, or cache its answer | A call on the commit path, and forks that stop when their source is down |
| The source sends its values to each fork | Two changes can arrive out of order, and a fork that is being created misses both |
| **The fork asks, and the source tells it when** | Chosen. One call counts the fork and returns the limits. A fork makes it in the background after its creation, recovery or undeletion, at its first audit on a node, and when a `PATCH` of the source asks. |

A `PATCH` therefore writes one manifest for each fork: 0.9 s for 100 forks and 12 s for 1,000, on five nodes and MinIO on one machine at a load of 135. With 8 forks being created at a time during it, none of the 1,000 stayed writable.

An administrator's fork does not follow, since it may be a recovery or a new customer from a template. Retention does not follow either: a fork may have become someone's production database, and winding down its source would then delete its history for good. Its `backup_bytes` are billed to the source's account.

The quota refuses no undeletion, and the count follows in the background, so that a recovery does not need the source's owner.

A fork's manifest was described beside the reservation of its slot. If the quota's holder had expired, the two raced, the fork recorded the expired holder, and each level of forks got a quota of its own.
