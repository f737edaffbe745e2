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

## Rules in detail

- After a failed `BEGIN`, or a request that the node refuses or that fails as a whole, the requests that the client had
  already sent on that stream outside a transaction fail with `unavailable`. The node finds them with a ping, which the
  client must answer. A statement whose `sql_id` is unknown counts as refused.
- A request fails with `outcome_unknown` if its response exceeds 64 KiB and the socket's node, which is not the owner,
  has no memory for it.
- A stream that has lost its transaction works again after its `ROLLBACK` or `COMMIT` has failed.
- A cursor's rows are discarded after a minute without a fetch. If its batch has a write, `BEGIN` or `SAVEPOINT`, a fetch that fails gives
  `outcome_unknown`, even if its token is refused.
- A socket is closed with 1008 if a message pauses for a minute, or if its token stays invalid for 30 to 60 s.
- A socket has at most 1,024 streams, which share the limit on stored SQL. Its `hello` must arrive within 10 s.
- A stopping node answers what it has read and closes with code 1001. A message that is too large closes the socket with
  1009, one whose memory is refused with 1013, and an invalid one with 1008. A node that runs out of connections may close
  an idle socket.

## The drivers' suites

`make test-clients` runs `@libsql/client` 0.18.0 and `libsql-client-go` against a three-node cluster, through the owner
and through another node, and migrations by Drizzle, Knex and Prisma. The drivers' own suites give these results against `bilberry dev`, through both routes:

| Suite | Command | Passed | Skipped by the suite | Failed |
|-|-|-|-|-|
| `libsql/hrana-client-ts` 94184cc | `VERSION=2 npx jest --runInBand src/__tests__/client.ts` | 72 | 22 | 0 |
| the same | with `VERSION=3`, which selects Protobuf | 92 | 2 | 0 |
| the same | with `VERSION=3` over WebSocket | 90 | 4 | 0 |
| `tursodatabase/libsql-client-ts` 9496c78 | `SERVER=test_v2 npx jest --runInBand client.test` | 164 (118 use the server) | 12 | 0 |
| the same | `SERVER=sqld` over WebSocket | 163 | 12 | 1: embedded replicas, which do not use Hrana |
| `tursodatabase/libsql-client-go` 9d5d30a | `go test ./tests/http -parallel 1` | 14 | 0 | 0 |
| the same | `go test ./tests/ws` | 12 | 0 | 0 |
