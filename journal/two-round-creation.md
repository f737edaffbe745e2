# A creation and a fork in two rounds of writes

## Problem

On the S3 profile a creation took 0.78 s and a 10 MB fork 1.0 s to its first write. Traces showed 8 and 9 serial PUTs. Only two are needed: the manifest, and then the name, which only the store can decide.

## Steps

Each row adds to the one above. These are single local runs on eight cores of a busy machine, of 53 to 127 creations and 40 forks, so only the large differences count.

| Step | Creation, p50 s | Fork to first write, p50; p99 s |
|-|-|-|
| Before | 0.95 | 1.15; 1.59 |
| The holder and the end of `pending_name` follow the reply | 0.59 | 0.76; 1.03 |
| Both copies of a first revision at once | 0.47 | 0.64; 0.95 |
| The empty snapshot in the manifest | 0.37 | 0.62; 0.98 |
| The name beside the pin, and the reply before the pin's witness | 0.40 | 0.36; 0.77 |

In a quieter minute, the first and last builds gave 0.81 and 0.33 s for a creation (11 and 25 samples), and 1.0 and 0.32 s for a fork (24 each, slowest 1.19 and 0.41 s). With the disk saturated by other work, the last build took 0.6 to 0.8 s: a creation makes about 15 fsyncs.

A new tenant also searched for a time record that it cannot have, in five reads. Without that, the test on 4 and 40 nodes holds a creation to 12 reads, 4 confirmations of the bucket and 10 peer calls.

## What two rounds cost

**A tie can hide a lost copy.** Two creators can each win one copy, and copy 1 decides. The same state follows if the winner's copy 1 is lost and a rival's late write fills it. Ordered writes excluded that, and the plan had missed it. No rule on two copies tells the cases apart. A third create-only vote would, but every reader would have to know it. Instead, a creator that does not win both copies outright, or whose creation a recovery finishes, asks the holder and the directory. Only a winner ever enters those.

**The bucket's confirmation.** It ran beside copy 1, when copy 0 was known to have landed. Beside two concurrent writes it proves nothing, so it follows the binding, at the cost of one HEAD.

**A torn copy 1** now means "not created", for manifests and bindings only, and only if its bytes are a prefix of a first revision.

**A pin without its witness** can be rolled back. `pending_name` stays until the witness has it, and any owner of the fork repeats it. The source [does so too](bugs/t40-expiry-after-pin-rollback.md) before an expiry, since the fork may have no owner. A fork of a deleted source, or within 12 h of its point's expiry, takes the old path. A margin of 24 h would have sent every fork of a shared fork there. Imports keep it too, since they hold data of their own.

## A name that is lost before its holder is stored

This falls under assumption A5. Until the holder is stored, the two copies of the binding are all the objects of the name, and the owner and the directory are the nodes that hold it.

| | Healthy store | Faulty store |
|-|-|-|
| Node A | Logs the attachment, writes the manifest, saves its version, sends both copies of the binding | The same |
| The store | Receives neither copy | Stores both; A registers the name and replies |
| Every node | Crashes, before the stream index has the tenant | The same, and the store then loses both copies |
| Node B | Finds no binding, holder or directory entry, and binds the name | The same |
| A, restarted | Finds a pending name, no transaction, and a live rival | The same |

The disks and the bucket are equal in both. In the first, the name must be free, and A's tenant must not stay for ever. So in the second, an acknowledged tenant is deleted. It has no data of its own, keeps its retention, and restores by `id:ID`; one with a commit is displaced instead. `test/lifecycle/names_lost_binding_test.go` runs both cases. The `name_bound` entry below would only turn the deletion into a displacement, because B decides before A's log is recovered.

## Not done

| Option | Why not |
|-|-|
| A replicated `name_bound` log entry | It changes the log, the packs and the index. It matters only if the owner dies before the name is recorded, the store loses both copies of the binding, the directory loses its entries, and another creation takes the name. Recovery then deletes a tenant without a transaction of its own, with its full retention, instead of displacing it. |
| The name check beside the manifest | It saves one GET. But each refused name would leave a tombstone, and a recovery could finish a creation that the check would have refused. |
| The empty snapshot beside the manifest | A crash would leave a reference without its object, which blocks a claim. |
| Publishing a busy source beside the first round | A fork of the latest point still waits for that pack first. |

## Bursts

One local burst of 500 forks on 10 nodes had no error and took 8 s, while other tenants' commits reached 1.1 s at p99. The machine's load average was about 100. The nodes used 0.4 cores each, so the shared disk is the likely limit. A small fork makes about 16 fsyncs, several on the same directory; merging those is the next step.

## Wrong guesses

- The first test of the lost copy passed without the check, because a hedged write let the loser bind early.
- A move waits for the end of its tenant's creation. The rebalancer's move could wait beside the creator's, and one is then refused, so rebalancing now skips such a tenant. That only [narrowed the race](bugs/t41-move-refused-by-rebalancing.md).
