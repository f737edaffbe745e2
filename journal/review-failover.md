# Review of failover and the commit path

The review read planned stops, node removal, index rollback, routes, the pack cache, rebalancing, portable streams,
WebSocket, Protobuf, multiplexed forwarding and the time slicer. Each finding has a test that failed before its fix.

| Finding | Fix |
|-|-|
| Over WebSocket, a `BEGIN` that met a closing database never reached the session's record of failures. The stream stayed portable, and the writes sent behind it committed one by one. A `BEGIN` whose memory was refused took the same path. | Every refusal makes the socket refuse what was already sent on that stream. |
| A socket's node holds a forwarded response whole, and charged it without a limit. The owner's limit does not help, because the owner frees each response once it is relayed. | A response above 64 KiB is charged first. A refusal gives `outcome_unknown`. |
| A malformed `COMMIT` or `ROLLBACK` ended a failed transaction's refusal of writes. | Only one that compiles ends it. A socket whose session is lost checks the statement's form instead. |
| The index version that removes a replica still has its offset. If the replica rejoined, as after a restart among three nodes, and the store rolled back to that version, a recovery ignored it. | A pack that omits the node, followed by one that names it, shows that it has rejoined. |

## Two intermittent tests

- `TestRestartKeepsTenantsAndRoutes` counted the manifest reads of former owners, which were still proving the copies that
  the test's own moves had retired. Stack traces showed no counted read by a router. With a wait for that collection it
  counted 0 in each of 30 runs, against an unchanged limit.
- `TestDrainedNodeRefusesADelayedClaim` is unchanged. It passed 42 of 42 runs once claims were no longer prepared.

## A wait of 30 s for the write lock

Reading found no lost or starved waiter: the writer slot is a FIFO channel, a waiter holds no core, and the holder needs no
connection permit. The holder does wait in `BeginWrite` while a checkpoint lags behind a loaded disk, as in the last
release. That fits three runs that stalled at the same moment, but it was not reproduced.

## Left

- A rolled-back index still hides a rejoined replica if no pack was cut during its absence. A loss also needs the owner's
  disk to fail while the other replica lags.
- A removed node that was only cut off stays removed until it restarts or its stream is abandoned.
- A node remembers 8,192 used batons. After a move, a duplicate of a write that is still running could run too, once
  both nodes have forgotten its baton.
