# Recording uncertain time

## Problem

The [vote among clocks](bounded-clock.md) can be wrong, and commit times never decrease. Five single faults each made a fork to a timestamp silently hold other rows, while health stayed `ok`:

| Fault | Why the vote failed |
|-|-|
| A 5 s suspension | Peer readings from before it kept voting for the old time, for up to a minute. |
| A step of all nodes, +10 min | They outvoted the store. |
| A step of a node and its store | It looks exactly like a suspension. At 31 days it also expired all history. |
| A store 10 min ahead at a cold start | The store won the tie, and the closed time could not return. |
| A paused or slewed single node | A tie keeps the node's time, so it never noticed. |

Several of these are the same observation with opposite right answers, so no vote can be right for all. The node now says what it does not know.

## Where to record it

Only the last was built.

| Option | Result |
|-|-|
| A field of each commit | Atomic with the commit. But a pause is discovered after its commits are durable, and the log, pack, segment and layer formats would all change. |
| Low bits of the commit time | No format change, but stored times have random low bits, which would be misread. Not retroactive either. |
| A manifest field | No added read. But it needs the format gate, a former owner cannot write it, and a reader loads the manifest before the stream, so it can see a closed time without the range. |
| One record for the cluster | A manifest forgets former owners, so one node's suspension would make that period uncertain for every tenant. In a shared step 400 nodes would contend for it. |
| A register for each tenant, outside its prefix | Chosen. Any node can add to it afterwards, older nodes ignore it, and a healthy cluster never writes it. Each timestamp lookup costs one more round trip (two parallel GETs). |

The stream writer stores pending ranges before each pack, so neither a closed time nor a later commit proves an answer ahead of them. Holding back only the closed time would not do: the next commit proves an answer too.

## What a range says

The first sketch stored a range of timestamps to refuse. A node that was suspended for 8 h would then have spoiled 8 h of its former tenants, which another node had timed correctly. A range therefore names commits, by their commit times, and one signed offset. The reader moves those commits by up to the offset. Any trusted commit in between stops that, because commits are ordered. A timestamp is refused only if its answer can change.

Commit times identify the commits as well as txids would, and the node can name them afterwards without a lookup for each tenant.

While a disagreement lasts, its range reaches up to 30 s ahead and is extended. An open-ended range would stay open for ever after a crash.

## Changes to the vote

- A step of the machine's or the store's clock outdates the peers' readings. They are probed again at once, and an old reading stops voting after 2 s. Dropping them at once would let a machine with a node and the store outvote the rest.
- While the store agrees with the monotonic clock, no majority moves the node. A step of all nodes is then harmless, and every timestamp stays exact.
- A starting node takes the earlier of two clocks, since commit times can only be corrected forwards.
- A node without peers follows a jump only after it has lasted a thousandth of its size. A brief step of 31 days would otherwise hold commit times for 31 days.

A store that steps while peers stay with the node is taken to be wrong, and causes no refusal. A store that differs from the start, or drifts away, is not: a wrong time server looks the same.

A jump does not reach back past the last reading on which the clocks agreed, unless it reverts an earlier jump. Reaching back to the start of the process would let one wrong step spoil weeks of good timestamps.

## Expiry

Expiry has its own time, which makes up a jump at a tenth of the elapsed time. It is saved in the data directory, so a restart during a step does not complete the jump. The price is that a node that was really down for a day expires history up to a day late, for ten days.

## What remains

- Errors under the 1 s resolution of `Date` are not seen, nor is an error that every clock has from the start.
- A pause is revealed by the answer to a pack's upload, so that pack precedes its range by one pack interval. A recovery [restores the range](bugs/e605-pause-and-crash-mislabel-a-commit.md) if any clock still shows the pause.
- A pause of every node at once, with a store elsewhere, cannot be told from a forward step of the store, so [both are uncertain](bugs/e606-pause-of-all-nodes.md).

## Rules in detail

| Fault | Timestamps |
|-|-|
| The clock of one node, or of all nodes, steps | Exact |
| The store's clock steps | Exact after a step back. A forward step looks like a pause of every node: uncertain until it is reverted, and permanently under a single node or across a restart |
| The store's hosts have different clocks | Uncertain until they have agreed with the nodes for 10 s |
| A node is suspended, or every clock steps while its machine is on | Uncertain in the period that was skipped or repeated |
| Every request takes over a second to reach the store | Uncertain just after each commit until the owner gets a fast answer; permanently if that node restarts first |
| The nodes and the store differ from the start, or drift apart | Uncertain from their last agreement until the next. During a store outage, a change of up to a tenth of its length counts as drift |
| The time to reach the store and the lead of its clock add up to over 1.1 s | Uncertain just after each new commit, until one answer is faster or shows that lead |
| The owner crashes with unpublished commits | Exact if a log replica that received them keeps running. Otherwise uncertain from the first of them until the recovery, because a pause before them looks the same |
| A clock was ahead, and is corrected | Uncertain until true time reaches its last reading, because commit times never decrease |

Expiry counts neither a jump nor a node's downtime as elapsed time, so history may stay that much longer than its retention. A node with an empty disk continues from its neighbours, or from the last time that they closed. A fork's lifetime includes the downtime, since its deletion can be undone. A commit, fork or deletion with an uncertain time counts from the latest time that it may have.
