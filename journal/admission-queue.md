# Overload: wait, then refuse

## Problem

At twice the sustained rate a node acknowledged 42 to 58% of that rate, and one tenant's 2,000 clients delayed its neighbours' commits by 85 ms at the median.

A profile of two cores that were offered 12,000 txn/s, on a busy machine, showed both causes. The node acknowledged 1,405 a second, with 15% of its time, and spent about 75% on 9,200 refusals a second. And the 1,024 admitted requests, the log and the stream writer each waited behind thousands of runnable goroutines at every step, so lag was 2.3 s.

| Part of a refusal | Share of the node |
|-|-|
| Writing the response, with loopback's delivery | 18% |
| Reading the request, with `net/http`'s background read | 20% |
| Garbage collection, mostly stacks of 7,300 connections | 13% |
| Looking for a baton in the body | 7% |
| Encoding the error | 4% |

## The bound

If a refusal costs r commits and clients never wait, twice the capacity leaves (1 − 2r) / (1 − r) of it for useful work. Here r was 0.35 to 0.45. 85% needs r under 0.13, which is about the two system calls alone. Only a client that waits, as any bounded pool of connections does, escapes that bound.

## Options

The first rows are single runs of `bench throughput` on a machine whose speed changed by half between runs. They show directions only.

| Option | Result |
|-|-|
| Refuse at once above 1,024 requests (before) | Offered 14,000 txn/s, about three times the capacity: 1,536 and 1,868 acknowledged, lag 3.3 s |
| A queue without a limit, 2 s timeout | Offered 16,000: 1,681 acknowledged. The queue took every connection. Refusals for lack of one close it, and closing and accepting took 15% |
| **A queue of at most a third of the connections** | Offered 14,000: 1,608 and 2,956 acknowledged, lag 0.83 and 0.86 s |
| A fixed limit on running requests | Not built. Requests that wait for a write lock would keep out the `COMMIT` that frees it |
| Not reading a connection for a while after its refusal | Not built. A load balancer gives that connection to another tenant |
| A second HTTP server for SQL | Not built. See [the request path](request-path.md) |

The queue starts requests by the number of runnable goroutines, and never waits for one to end. Tenants take turns of eight requests, and one with less than an equal share of the running requests passes the queue.

## When to start the next batch

The first dispatcher called `runtime.Gosched` between batches. It was then always runnable, so no core ever polled the network, and each request and each replica's answer waited for the runtime's poll every 10 ms. It now waits for an event that it sends to itself through the poller. That wakes it exactly when a core has run out of work.

`make test-overload`, with the load shortened to 15 s and five scenarios at a time on an otherwise idle machine. Three alternating runs of `577ad352` and `4695e66b`, which also has the changes of the request path:

| `ShortRequests`: 2,000 clients of one tenant | Before | Queue with `Gosched` | Queue with the poller |
|-|-|-|-|
| Writes completed | 124,700–136,500 | Not run | 157,900–163,600 |
| Neighbours' median, ms | 85–91 | | 11–12 |
| Neighbours' p99, ms | 345–577 | | **145–305** |
| Reads completed | 28,300–31,500 (six runs) | 31,100–33,100 | 34,700–37,800 |
| Neighbours' p99, ms | 164–406 | 266–363 | **119–272** |

**That misses the target of 50 ms.** The neighbours' median beside the reads is 5 ms, as without them, and their maximum is 270 to 540 ms.

The same runs had two scenarios that never reach the queue. `Transfers/downloads` gave 26 to 113 ms before and 27 to 86 ms after. `LargeBatches/accepted` gave 66 to 78 ms before and 104 to 194 ms after; the cause of that rise was not found.

## Costs

- An overloading tenant's requests take up to 2 s longer, those inside a transaction too, because a request is queued before its body is read. They were refused before, which aborted the transaction.
- Waiting requests have no session, so rebalancing [counts them separately](bugs/t20-queue-hides-an-overloading-tenant.md).

**Wrong guess.** The queue was expected to reach 85% in `bench throughput`, because that generator has at most 10,000 requests unanswered. But a node with 20,000 descriptors lets requests hold about 6,250 connections, so the generator never has to wait.

## Rules in detail

Of `max_requests`: Concurrent SQL requests on a node, forwarded ones included. Above 32 for each core, and while the cores have a backlog, those of tenants with an equal share or more first wait their turn. They are refused after 2 s, or if this many, or a third of the connections, are waiting. Read-only tokens cannot use the last eighth.
