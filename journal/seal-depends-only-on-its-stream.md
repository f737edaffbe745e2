# A seal depends only on its stream

## Problem

Every tenant of a node waits for its seal, and the seal wrote keys of single tenants: time records, manifests and bulk segments. One refused key stopped them all ([n1508](bugs/n1508-unwritable-time-record-stalls-packs.md), [n2008](bugs/n2008-unshipped-transaction-blocks-the-seal.md)), or kept the whole log ([n2007](bugs/n2007-unshipped-transaction-keeps-the-whole-log.md)). Each earlier fix added a copy: a witness, a fallback, a node record, a manifest copy, and packs that omit a tenant. Most tenants have no time record, so its loss still read as "every time is certain" ([e609](bugs/e609-lost-time-record-reads-as-absent.md)). And a pause before a crash left no trace ([j9](bugs/j9-silent-clock-errors.md)).

## Ranges in the stream

A pack, a seal and the index have the ranges that a manifest may lack. The owner merges them into every swap, and a claim or handoff into its own. One goroutine of the writer sends each range to the tenant's current owner, itself included, and drops it after the reply. The collector of an abandoned stream does the same.

| Option | Why not |
|-|-|
| A pack has only its new ranges | A reader passes over a lost pack if later ones show that it had no event for the tenant. A lost range would then be silent. So each pack repeats all pending ranges, about 60 bytes a tenant, usually for one pack. |
| A pack's list replaces the index's | An index write can have a range that a pack in flight lacks. Readers merge. |
| A former owner swaps the manifest itself | The owner resolves timestamps from its manifest in memory, and would miss the range until its next audit. |
| A backup job for own tenants, a peer call for the others | Two mechanisms. The call to itself costs one manifest read, only during a clock fault. |
| No time record during an upgrade | A node of format 4 may seal the log, and cannot decode the new pack. |

What stays of the old writer is one blocking register write before each pack, until format 5 opens. In that period, during a clock fault, an unwritable record holds the node's packs and seal, as in format 3. Readers still merge the old records, and the owner copies them to the manifest at each load and audit. Nothing heals a record any more.

A wrong guess: the owner should fail with `not_backed_up` while a range is unpublished. With packs refused, the store then said `timestamp_uncertain` and the owner did not. The owner now adds its unpublished ranges to the reader.

**Limit.** A node can learn of a range after the tenant has left. A timestamp was wrong until its call reached the new owner. That is [j20](bugs/j20-range-found-after-a-move.md), which the handoff now closes. Its test also found two cases that stayed wrong for good.

## A pause before a crash

A sealer gives every commit that no other clock has checked a range up to its own time. Four things check a commit:

1. A pack that has the commit or closes its time, unless it states that the store's answer was too slow to rule out a pause. At first only the commit's own pack counted. Seed 720071 rolled an index back behind collected packs, and commits that the seal shipped again were refused.
2. The owner's process, if it has survived and has no unpublished range.
3. A member that received a later message of the owner at most 1 s after that message's time.
4. All members together, if each has run since before the commit. A write waits for a member's time before it starts, and logs any lag.

A member counts only for the period in which its own clock was not behind, by its own ranges and by the sealer's comparison of its reply.

| Option | Why not |
|-|-|
| Members keep the receipt time of each frame, as first planned | Memory grows through a store outage. Worse, a frame that is delayed by a partition, or is only on the owner's disk, has no early receipt, so the crash of one node would refuse timestamps. Rule 4 needs no receipt, and rule 3 needs one number. |
| The member reads the store's clock before it answers a fence | One more store round trip in every failover. The sealer has just read it. |
| Bound the pause by the downtime after the last commit | Narrower candidates, but wrong after an unpublished forward jump. |
| The owner sends its plain time | A forward jump would hide that earlier commits were behind. It sends the time that it continues from its last moment without unpublished ranges. |

**Cost.** Each append message has 9 more bytes, and costs the owner one atomic load and two clock readings, and the member one reading: 0.21 and 0.17 µs (three runs each, on a busy machine). That is once for each group commit and replica, with no lock, request or round trip. A commit itself does less: the format check is gone. An idle pack grows by 3 bytes. A timestamp that is resolved without the owner now always reads the stream's tail, also for compacted history.

**What is refused.** After a crash that no replica of an unpublished commit survived, timestamps from that commit until the seal fail with candidates. In a store outage, that includes the part of the outage before the crash. A member that survives without ever having received the commit cannot check it. A log that began before format 5 gets no such range, since its members may keep no evidence.

## Assumption A2: two executions that no node can tell apart

One node N, a store S and a client. Let T be true time.

| | Healthy | Faulty |
|-|-|-|
| 1 | N stops at T = 100. Every clock reads T. | The same |
| 2 | N is down for 40 s. | N is down for 60 s. Meanwhile the clocks of N and S step back by 20 s. |
| 3 | N starts at T = 140. Its clock and the `Date` of S read 140. | N starts at T = 160. Both read 140. |
| 4 | The client commits txid 2 at T = 150, and it gets the time 150. | The client commits it at T = 170, and it gets the time 150. |
| 5 | The client asks for the time 160. | The same |

A node's inputs are its disk, its wall clock, its monotonic clock, the store's objects and headers, and messages. The disk and the objects are equal, because both were last written in step 1. The monotonic clock starts anew with the machine. The wall clock and `Date` are equal by construction, and a client's request has no time. With more nodes, let all be down in step 2, and their messages are equal too. So N answers step 5 alike in both. P3 requires txid 2 in the healthy execution, where a refusal would be a refusal after every clean restart. In the faulty one, txid 1 was the latest at T = 160. No algorithm is right in both, so time is defined as the store's. A step of every clock while any node runs is different: its monotonic clock shows it, and that is still refused.

**Independent review.** The two executions are not refuted if N's machine reboots in step 2, at the same interval before step 3. File times, `Last-Modified`, certificates and tokens all come from the same two clocks, and the kernel's synchronisation flags can be equal. But the entry drew a wider conclusion, "while no node runs". If only the process stops, the kernel's boot id is unchanged and its uptime has advanced by 40 s in one execution and 60 s in the other. A node could save both with `confirmed_time`, and treat the difference as a jump. It [now does](bugs/j9-silent-clock-errors.md), and A2 names machines that are off.

**The width of the refusal** follows from the same kind of argument. A commit at recorded time t, followed by an outage of 60 s and a downtime of 5 s, equals a pause of 5 s before it and no downtime. So every timestamp of the outage is ambiguous by up to the downtime, and no rule that refuses only the downtime is right. The recovery also ends with a quorum, so a member that is silent then counts as one that did not survive. In 25 kills and restarts of an owner with three busy tenants, no timestamp was refused.

## Bulk transactions under the stream's prefix

If a write of a bulk upload fails for 2 s while packs are accepted, the upload starts again under `streams/<node>/<number>/segments/`, and alternates if that fails too. A seal always uses that prefix. This costs nothing, since compaction always rewrote a seal's segments. Compaction never adopts such a segment.

The key has the epoch and the log offset, so the collector needs no list of running uploads: once the stored index has shipped that offset, an object without a reference never gets one. A live stream lists the prefix once after a start, and then only while it has objects. An abandoned one keeps its last seal referenced while a piece needs a segment, which reuses the grace period of packs.

| Option | Why not |
|-|-|
| Fall back after any 2 s of failures | An outage would discard every running upload. |
| Always use the stream's prefix | Every bulk transaction would be uploaded twice. |
| Delete a segment with its pack | One GET for each collected pack, and aborted uploads would stay. |

## Size

Without tests and tools, the three changes removed 1,032 lines and added 1,487, so they are no net deletion; about 200 of each are moves. The pause rule is about 230 of the added lines, the stream's segments about 170, and the writer that stays for upgrades 79. Tests: 504 removed, 809 added.
