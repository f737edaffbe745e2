# Leaving replica sets, and removing a node

A recovery trusts a restarted member only once the owner has contacted it again. So the loss of a machine during a rolling restart left its tenants down until an operator acted, and so did an owner's crash just after a drained member was switched off.

| Option | Judgement |
|-|-|
| A marker of a clean stop on the member's disk | A rolled-back disk can hold one too. |
| The member records its end offsets in the store | Verifies it after its return, but the tenants wait until then, and for ever after a removal. |
| The member leaves each set first | Chosen. It needs two message flags, which earlier releases ignore, and the existing guards of a membership change. |

The cost: among three nodes a log has one replica during the stop, as it effectively had before.

`TestOneFailureDuringMaintenanceNeedsNoOperator` crashes or powers off one other node at six steps, for each node of three and of five. Without the change 10 of its 24 cases fail.

When all nodes crash and one machine is gone, no protocol can tell whether that machine held more. `node remove` is the operator's statement that its disk counts as empty. It is a flag in the node's record, so the next registration ends it. The seal records it apart from losses, because a loss interrupts every tenant, while a removal only has to make a returning disk quarantine what it holds beyond the seal.

## Rules in detail

| The owner | Result |
|-|-|
| Has a spare node | The spare replaces the member. If its backfill takes over `T`, the member leaves first. |
| Has only another member | It continues with that one, and takes a drained node back only if that member fails. |
| Is silent | The member stays until it has sealed the log, for at most `4T`. |
| Lacks the store, while the member and two other nodes have it | A drain seals the log, and the owner's tenants fail over. |
| Has no other node that answers | The member stays listed, and stops after `T/2`. |

A drain then waits until the store has every frame of the node's replica copies. It fails with `conflict` and the copy's path if a silent owner has not published those frames, or if a working owner keeps the node as a member because every other is down or drained, as in a cluster of two. Start or add a node, and drain again. If a copy's stream index is lost, its commits must be compacted instead. A drained node is a member only if no other node can be, and then exits with an error from SIGTERM unless the store has what it acknowledged.
