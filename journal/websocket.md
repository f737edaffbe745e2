# Hrana over WebSocket, and multiplexed forwarding

## Where a socket ends

| Option | Result |
|-|-|
| Tunnel the socket to the owner | Cheapest, but every move would close it, and authorization and limits would need a second implementation. |
| Rewrite each message as a pipeline body | Parses every request and response twice. |
| Keep the socket on its entry node, with a baton for each stream | Chosen. A message becomes an ordinary call, decoded once if the tenant is local. |

## Half a transaction

A WebSocket client sends `BEGIN`, its writes and `COMMIT` without waiting. If `BEGIN` is refused, the writes would commit one by one. Over HTTP the end of the body says what the client sent without knowing; a socket has no such boundary.

Refusing everything until a `ROLLBACK` would break a pooled connection, which sends none after a failed `BEGIN`. Refusing only what has arrived would miss messages in transit. So the node sends a ping just before the error, and refuses that stream's messages until the pong. The ping comes first because the Go driver reads only while it waits for a response.

## Protobuf

It is read and written with `protowire`. Generated types would decode a whole body before any limit applies, and would hold each result twice. Lengths that are not known yet are reserved as four-byte varints.

The specification gives a cursor's `last_insert_rowid` as `sint64`, but the JavaScript driver reads `uint64`. That driver switches to Protobuf as soon as a server offers it, so following the specification would have doubled its rowids silently. The node follows the driver.

The first encoder left out one level of nesting in a batch's result. Only a real driver's test showed that.

## Forwarding

Go's HTTP/2 had cost 9% more CPU than HTTP/1.1 in a prototype. Small SQL requests between two nodes now share one connection, whose writes are joined. It is only a transport: each request passes the same checks, and one that provably reached no handler falls back to HTTP. A connection that has been silent for 2 s takes no more, because a write that is lost on a broken one has an unknown outcome.

`bilberry bench clients --patterns open-loop --entry other --cores 8 --size-scale 0.1`, in µs per transaction, three runs each:

| | Owner | The two entry nodes, which are also the replicas |
|-|-|-|
| `8b00272` | 468, 543, 497 | 534, 625, 514 |
| All changes but this | 448, 514, 385 | 506, 558, 424 |
| All changes | 318, 441, 339 | 327, 445, 347 |

`base_url` stays null. A node cannot know that a client can reach the owner's address, and the JavaScript driver keeps that address for the life of the stream, which would then not survive the owner's restart.
