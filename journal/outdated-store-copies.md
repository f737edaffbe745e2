# Quiet nodes and an outdated copy of the store

## Problem

After a crash of all nodes, the bucket was replaced by a copy that was 20 s old. The tenant's owner refused it. Its two quiet log replicas accepted it and took the tenant over, and a revoked token worked again. A node compares only the mark of its own stream index, which a quiet node writes every 100 s, or never without tenants.

## Options

| Option | Result |
|-|-|
| Compare the last published pack too | A lost pack looks the same, and would keep a node from starting |
| Write an idle index every 10 s | About 0.6 instead of 0.24 requests a second on an idle node (calculated), and a revocation can still be undone for 10 s |
| **The owner has its replicas advance their marks** | No request in an idle cluster, and none on a busy replica |

Only an owner and its replicas can recover a stream, so only they need to refuse. After commits the call is deferred to the replica's next index write. A revocation, deletion or change of retention waits for it, for at most 2 s. That adds a pack and an index write; a revocation took 0.56 s on a loaded machine.

## What the test found

With four nodes the first version still failed, in two ways. The fourth node sealed a refusing node's stream on the copy, and the seal took the slot of the one missing pack. And a node that was restarted again and again served its log copies during the 300 ms before each refusal. A seal no longer counts as a pack, and replication waits up to 2 s for the check of the store.
