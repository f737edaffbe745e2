# Txids after an accepted loss

## Problem

`accept-loss` sealed an epoch at whatever the log copies still held, and left no trace. Two scripts showed the result: an acknowledged txid, and a published one whose pack was deleted, restored other content with exit 0, and `lost` was empty. Timestamps in the lost interval resolved to the state before it.

## Where the fact is recorded

| Option | Result |
|-|-|
| `accept-loss` rewrites each manifest | Rejected. It cannot be atomic with the seal, and it misses a tenant whose attach entry was lost, because no index names it. |
| A separate object beside the index | Rejected. Its absence would mean "no loss", and the first release would ignore it and reuse txids. |
| A list in the index, written by the seal | Chosen. It has two copies and commits with the seal. Its version byte makes the first release refuse the stream, but only after a loss. |

The tenant's side is one manifest change by whoever loads or claims it next. That needs a test for "this ownership began before the loss". Comparing times was the first idea, but it would make txid uniqueness depend on clocks. The test used instead: the attachment is interrupted or absent, and the manifest has no writer of a later stream epoch. It errs only towards an unnecessary gap. Readers add the comparison of times, since otherwise a tenant created after a loss would look lost until its first pack.

## How far to jump

| Bound | Result |
|-|-|
| Log offsets | The unreachable copy may hold any amount more. |
| One txid for each nanosecond of the lost interval | Provable, but a day is 8.6 × 10^13, so 104 days of losses reach 2^53. |
| A constant 10^12 | Chosen. An owner keeps every uncompacted transaction in its log at over 32 bytes each, so reaching it takes 32 TB of log. It allows 9,000 losses, and the old txid stays readable in the low digits. |

## Which state survives

With a pack missing in the middle, the index knows a head that nothing can restore. Continuing from that head would leave the tenant unrepairable just after the operator asked for it back. So the survivor is the head if the store or the local files reach it, and otherwise the last transaction before the hole.

A local file may be ahead of both. Continuing from it would recover more commits, but the generation would have no restorable parent, and the outcome would depend on which node claims the tenant. The file is set aside instead.

The generation needs no upload before the tenant serves: its base is the parent's content, so restore steps over the gap, and the local files are renumbered by an empty transaction.

## Times

Later packs close time for every tenant, also for one whose commit was in the lost pack. The seal therefore freezes each tenant's closed time at the first hole that no later event of that tenant explains. The gap ends at the sealer's clock after a wait of 3 s, which covers an owner whose clock was ahead. Adding the 3 s without waiting would have stamped the next commits in the future.

## A destroyed index

Replaying the listed packs gives every uncompacted piece, and the manifests supply the tenants whose packs are all collected. But a collected pack looks like a lost one, and a listing may be stale. So the rebuilt index always records a loss and needs the operator, although the tests recover every commit.
