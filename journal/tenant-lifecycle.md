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

## Rules in detail

A tenant whose manifest is missing stays in its stream's index and is retried, even if the node has no files of it. A drain reads that manifest again, and moves the tenant if it is back.

A **detached** tenant's requests wait. A handoff, deletion or undeletion is written to the manifest only then, because the write may arrive after its sender has restarted. A node that finds a tenant detached rewrites its manifest before it serves it, so that such a write fails. If the store fails before the write is sent, a move or deletion gives `unavailable` and requests resume. If it fails later, the target of a move applies the write or loads the tenant from the source's manifest. While neither node can resolve the write, the source serves only reads. A revocation or change of retention is acknowledged only if the node is still the owner after its write.

A creation or undeletion sets `pending_name` in the manifest, binds the name, writes the holder and clears the field. From format 5, an empty tenant or a fork answers once it is bound and both copies of its source's manifest have its pin. The field stays until the pin is witnessed, so a later owner repeats the pin. Before a source expires a generation or itself, it also pins each listed fork that depends on it. An import, and a fork of a deleted source or of a point within 12 h of its expiry, answer after the last step. A creation that loses its name is deleted, and expires after a minute. An undeletion commits its restoring transaction after the binding. If it is refused or interrupted before that transaction, the tenant stays deleted and unchanged.

`name-holders/<name>` records the last tenant that was bound, in the format of a binding. If both copies of the binding are lost, the name still resolves to a live holder and cannot be taken, and the owner binds it again at its next audit or load. If both are rolled back to a former tenant, the holder decides. An audit also rewrites the binding of a deleted tenant, and the entry of a fork. The first start on a copy of the bucket repairs outdated names too.

If the holder is lost too and another tenant takes the name, the first one is **displaced** at that audit or load, unless its name is still pending and it has no transaction. It logs an error, serves no request, shows as unprotected and is not deleted. `bilberry restore id:ID` restores it, and it takes the name back if the other tenant is deleted. A tenant without a retained transaction of its own, such as an interrupted creation, never takes the name from a later tenant.
