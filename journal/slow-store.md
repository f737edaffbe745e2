# Moves and failovers on a slow store

## Problem

With 2 s added to each store request, on whole nodes under simulated time, the move of an idle tenant with three rows took 111 s and a failover did not finish in 180 s.

- `abandonStream` had 3 s for four serial requests. Each attempt was cancelled, some after their first write.
- A move repeated its catch-up until a round took under 700 ms. No round could, so all ten ran.
- The target had 5 s to attach, a pack 5 s to be published, and a stopping node 15 s to seal.
- The listing of nodes had 1 s, so a node never learned of a new one and called it "not registered".

## Options

| Option | Result |
|-|-|
| Longer constants | Not tried. They only move the limit, and lengthen the pause of a move to a target that hangs. |
| **A timeout that restarts at each completed request** (`progress.WithStallTimeout`), plus three times the measured latency | Move 35 s, failover 61 s, together with the changes below |
| The same, with steps only from the local store client | A move with writes at 6 s a request failed in `attach`. Steps now travel back in the 102 responses of a peer call. |

The catch-up now also ends when nothing was committed during a round, or when a round is not a fifth shorter than the last. `register.Update` uses the read of `Heal` as the proof for its write, which saves a round trip each in beginning a recovery, abandoning and opening an epoch. A claim no longer heals an index whose copies it has just seen equal. The gain of each was not measured alone.

On real processes with three tenants of 20 MB under load, the move took 61 s and the failover 70 s. Before, they had not finished after 120 s and 180 s.

About 26 serial round trips remain in a failover, besides 8 s of waiting for the owner. Eight are the two writes each of four registers. The seal reads the index and the slots again after the fence, which could be skipped when the slot is won; it was left, because the choice between a plain seal and a loss depends on that read.

## A backlog in the seal: not solved

A seal uploads every tenant's unshipped log before it ends the epoch, so after a restart or failover a tiny tenant waits for a neighbour's backlog. With 2.7 GB on two cores it was writable after 25 s. Four objects of 32 MiB in flight had limited the upload to four connections. The seal now divides a backlog into about 512 objects. Its gain on real processes has not been measured.

Two designs would remove the wait. Neither was built, because each changes what a seal proves.

| Design | What it breaks |
|-|-|
| Seal at once, and record the large tenant as owed | A member discards its copy when it reads the seal, and so does a node of the first release. The backlog would have one copy. A load would drop it as void, and a restore would call the tenant complete. It needs an index version that older nodes refuse, members that keep a sealed copy, and an "owed" state in claim, load, restore and accept-loss. |
| Publish the small tenants in an ordinary pack, and let them be claimed from a recovering stream | The fenced writer's packs in the next seven slots would become contiguous behind that pack. A racing sealer with a lower end would record a loss. A restart would have to hand its tenants to other nodes. |

The first is the better one, once no node of the first release has to be supported beside it.
