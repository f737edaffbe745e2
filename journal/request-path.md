# CPU time of a read, and of forwarding

## Problem

A point query cost 160 µs on all nodes, of which SQLite took 12. Forwarding added 130 to 200 µs, and behind a load balancer nearly every request is forwarded.

## Budget

`perf` of `bench clients --patterns read-heavy --entry other`, kernel included, with about 125 µs a request on the owner and 120 on the other two nodes:

| Owner | Share | Entry node, also a replica | Share |
|-|-|-|-|
| SQLite and the page store | 17% | `net/http`, with the client's socket | 34% |
| The rest of the engine | 9% | Forwarding | 20% |
| The round that confirms ownership | 19% | Authentication, limits, body and metrics | 12% |
| Decoding the forwarded request and its delivery | 9% | Scheduler and its monitor thread | 12% |
| Errors for deadlines that the writer lacked | 2% | Replication; the shared connection | 7%; 5% |
| Allocation, across all rows | 10% | Allocation, across all rows | 10% |

The roofline of the entry node is one read and one write on the client's socket, about a fifth of its time. That of the owner is SQLite, a shared round and a shared write, about 30%. Apart from the round and `net/http`, no function has over 5%.

## Changes, each alone

`go test ./internal/server/gateway -bench BenchmarkRequest -cpu 1`, which runs both nodes without the client's socket. Times are two runs on a busy machine, and the counts are exact.

| Change | Forwarded: µs; allocations; bytes | Refused: µs; allocations; bytes |
|-|-|-|
| None | 85–88; 156; 17,100 | 17–18; 41; 7,300 |
| Writers without a socket accept deadlines, which also serves WebSocket messages | 82–94; 146; 16,800 | |
| The delivery's JSON without reflection | 78–83; 136; 16,200 | |
| Reused frames and channels, one string for a header, no parent context | 68–70; 109; 13,300 | |
| Reused buffers for a refused body | | 10–12; 33; 2,300 |

A direct request took 18 to 22 µs and 34 allocations throughout, so the engine, Hrana and the gateway together are a sixth of a real read. Caching the call's owner and hashing the token on the stack then removed 7% of the allocated bytes by the profile; their time was not measured.

## Not built

| Option | Bound | Reason |
|-|-|-|
| An own HTTP/1.1 loop for SQL | About a fifth of the entry node, and most of a refusal | A second parser on the public port, with its own shutdown, eviction and detection of disconnections. It is the largest gain that remains |
| One engine guard for each batch | 2.4% of the owner | A read has one statement, and the guard's timeout was already polled |
| A shared watch of the owner instead of a timer for each request | 3% of the entry node | It changes when a request to a paused owner is abandoned |
