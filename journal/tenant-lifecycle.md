# Tenant lifecycle

## Problem

A tenant's state was a combination of nine flags, map membership and a marker file, and seven places decided to delete. Reproductions on the released binary split a name between two tenants in two ways, erased an import whose manifest was missing, and destroyed the last copy in a drain, a move and an in-place restore. Each had the same form: a decision from absence (no manifest, no binding, no recorded damage).

## The machine

`lifecycle.Step` holds the decisions, and an executor per tenant performs the actions. Evidence is part of the state and ends with its task, so no cached fact can allow a delete.

The exhaustive test pairs each state with an observer that sees only events and actions. It applies 272 events to each of about 4,400 pairs in under 2 s, and finds all 13 planted mistakes. It shows that decisions follow from reported events. It cannot show that a handler reports the truth: the simulation's last-copy oracle later found a handler that reported "the backup has this state" after only resolving the position. Replacing files now restores their state first, alongside the download of their replacement.

A read-back can take minutes, and must exclude a move back to the node. Running it outside the task needed a token to discard stale results. Instead it is a task that a request preempts. A request with an outdated route reads the manifest first, so that it does not restart the read-back.

## When a former owner may delete

| Option | Result |
|-|-|
| No `hold` in the manifest (released) | Undetected damage destroys the last copy. |
| The new owner has restored the head | Says nothing of a damaged pack behind a newer snapshot, or of a deleted tenant, which it does not restore. |
| Ask the new owner to hash its files | They hold a later state, and no log. |
| Chosen: restore the state and read the covering segments from the store | One more download per move, off the request path. A drain waits for it. |

Making a claim restore deleted tenants was rejected, because it slows the failover of the live ones and fills disks. The returning node repairs them instead.

A move also compacts before and during the pause. The kept log alone would do for the former owner's transactions, but a gap that the new owner records also skips that owner's first commits. The compaction has a timeout and the move continues without it.

To hand over history, the former owner uploads one unreferenced segment and the owner copies from it. Streaming records over the peer protocol would have needed a second transport. To hand over a database, the tenant moves to it.

Wrong guess: that a former owner's records all belong to the chain. After a crash its last ones may be void, with txids that were used again. The released code dropped the whole log on any mismatch, and on a store timeout. Records now count up to the last position that the store confirms.

## Names

| Option for "this tenant never served a request" | Result |
|-|-|
| Txid 0 (released) | True of a finished import. |
| Attach under ownership epoch 0 until the name is bound | Costs no PUT, but the old stream keeps saying so after a claimer has finished the creation. Not built. |
| `pending_name`, cleared after the reply | A crash in between makes a served tenant look unfinished. Not built. |
| Chosen: `pending_name`, cleared before the reply | One more manifest swap in each creation and fork. |

A claimer never discards objects: nothing that it can read separates an unfinished creation from a lost manifest. The uploads of a creation whose node never returns therefore stay in the store.

An undeletion has two commit points, the manifest and the restoring transaction. Either order can stop in between, so the manifest records the txid at its start, and a load without a later transaction rolls it back. The simulation then found an undeletion that took its name from a successor that had been created and deleted meanwhile; that is now refused.

For a lost binding, listing manifests is too slow and asking every node fails when one is down. A third object, the holder, costs one GET and one PUT beside the swap above.

## Cost

A four-node dev cluster with the `s3` profile, on a machine that other work kept busy (load average about 50 on 32 cores). Both versions ran at the same time, three times. "Before" is the commit before this change. Times are in ms: the median of each run, then the worst sample.

| | Before | After |
|-|-|-|
| Create, 9 a run | 460, 486, 495; 810 | 717, 704, 795; 1,226 |
| Fork, 9 a run | 475, 482, 435; 582 | 774, 758, 750; 975 |
| Longest write during a move, small tenant, 5 a run | 684, 737, 868; 912 | 826, 886, 840; 1,187 |
| The same at 200 MB | 752, 681, 747; 830 | 786, 900, 933; 1,202 |
| From a kill to a write on each of 8 tenants, in s | 12.8, 12.6, 11.8 | 12.7, 11.8, 12.0 |

The 250 to 300 ms of a creation is the recorded name. The pause grows by about 100 ms and does not depend on the size.
