# Forwarding and authorisation

## Problem

Any node accepts any request, and owners move, crash and pause. A proxy must not run a write twice, and must not wait forever for a paused owner, whose kernel still accepts connections and acknowledges bytes. A legitimate call can take a millisecond or an hour.

## Retries

A request is sent again only with proof that it had no effect: the receiver answered `not_owner`, or the transport failed while obtaining a connection (observed with `httptrace`, which also covers TLS failures and cancellation during a dial). Three ways to repeat a write by accident shaped the code:

- `http.Transport` repeats a POST on a reused connection if it carries `Idempotency-Key`. Only three client headers are forwarded.
- A restore succeeds, and reading the status for its response fails with `not_owner`. Passed on, that code would restore a second time and report a wrong `undo_txid`.
- A fork starts on another node, and a later poll cannot connect. "Not sent" is true of the poll only.

One mistake was found by a test: a chunked import over the size limit failed inside the transport and was reported as `outcome_unknown`. Faults of the client's body are now kept apart from faults of the connection.

## Paused owners

| Option | Verdict |
|-|-|
| A fixed timeout | Not built. It would have to exceed the longest restore. |
| TCP keep-alive | Not built. The kernel answers for a paused process. |
| HTTP/2 pings | Not built. They close the connection, but the next write is sent on a new one and also gets an unknown outcome. |
| Ping the peer while a request waits | Chosen. There is no traffic while requests are fast, and one ping at a time per peer otherwise. After `suspect_timeout`, new writes are not sent, so they stay retryable. |

Concurrent requests share one route refresh. At first they shared its timeout too: with an owner paused by SIGSTOP, a request sent after 8 s failed after 1 s instead of waiting 5 s, and missed a failover that ended at 11.5 s. The first fix, in the API's own sharing, changed nothing: the router shared lookups as well. The API no longer shares them, and repeats a lookup that fails before the request's own timeout.

## One prober and one peer call

The API had its own ping, and its own route for a fork on another node. Neither passed through the peer client, so neither could be bound to a store (`store-location.md`). The ping is now the membership's probe, and the fork a peer method that is never repeated. The former route polled an operation for progress; a method now sends progress in responses with status 102.

One mistake was caught by reading: a refused handshake first wrapped "not sent" for every call. A move or fork whose *inner* call was refused would then have been repeated as a whole by the entry node. Only forwarded requests and the fork call carry that mark.

`httputil.ReverseProxy` was built in place of the relay (commit "Bind peers and data directories to one store location") and taken out again. It needed a peek at the first byte to keep `outcome_unknown`, a copy of the request so that a refused import could go to another node, and a filter for status 100, which left it longer than the relay. `BenchmarkSelect/forwarded` with `-cpu 1 -benchtime 10000x`, five alternating runs at load average 29; client and both nodes share the core:

| Variant | Median | Range | Allocations |
|-|-|-|-|
| First release | 160 µs | 132 to 170 | 264 |
| Relay, with the location check and the shared prober (kept) | 150 µs | 144 to 228 | 274 |
| The same with ReverseProxy | 177 µs | 169 to 191 | 293 |

With all 32 cores the same benchmark varied between 0.9 and 1.9 ms on the busy machine, and showed nothing.

## Where tokens are checked

Revocation is in the manifest, which only the owner holds in memory. Checking it on entry nodes needs a store read per request or a stale cache, so the owner checks it. A fork therefore goes to the source's owner first, and from there to the node that will host it.

## Health during a store outage

`/healthz` and `/readyz` stay 200 and the body says `degraded`. With a 503, supervisors would restart every node, or load balancers drop them all, although they still serve and cannot start again without the store.

## Measurements

`go test -run '^$' -bench . -count 3 -benchtime 500ms ./internal/api ./internal/auth`, on a 32-core AMD EPYC shared with other work (load average 11), over loopback, with a fake backend and the real SQL engine. Ranges are of three runs.

| Case | Time |
|-|-|
| Verify a JWT | 8.2 to 9.0 µs |
| The same with the cache of verified tokens | 0.61 to 0.64 µs |
| `SELECT 1` on the owner, one client | 204 to 330 µs |
| `SELECT 1` forwarded | 485 to 581 µs |
| Fleet summary, 400 in-process nodes and 20,000 tenants | 38 to 44 ms |

Forwarding costs about one more HTTP round trip. The token cache saves 8 µs on each of the two nodes, a few percent of a request.

## Rules in detail

A create, import or fork goes to the node that placement chooses. If that node is down or has begun to drain, up to four others are tried.

Forwarded requests have no fixed timeout; the entry node probes the owner while they wait. It sends a request only to a node that has answered within `suspect_timeout`, and otherwise probes it first. It abandons waiting requests once probes have gone unanswered for `suspect_timeout` plus `failover_timeout` (at most a minute). An upload or download that makes no progress for a minute is ended.

Poll that path on any node, with the admin token or the token that started the call, while that is valid. A token gets a finished operation only if its tenant's owner or the store is reachable. `?wait=10s` returns as soon as the operation ends. It has `state` (`running`, `succeeded` or `failed`), `phase`, `completed_bytes`, `total_bytes`, and finally `result` or `error`. A node keeps its last 4,096 finished operations, until it restarts; a tenant with over 1,024 of them loses its own first.
