# Retries, hedging and confirmation of store requests

## Problem

The client has to survive a store that stalls every request for 10 s, resend a request that is never answered, resume within about 0.5 s of the end of an outage, and not overload the store during it. The SDK's retryer makes 3 attempts and has no response timeout.

## Stalled requests

A timeout per attempt cannot meet the first three: under 10 s it cancels every stalled upload, and over 10 s recovery takes that long. It was not built. Instead a stalled attempt keeps running and another starts beside it. The oldest is never cancelled.

Retries and hedges take tokens, which accrue at 10 a second and 8 per success. In simulated time, with a 10 s outage and 70 ms latency (one run of `TestRetriesAreBoundedDuringAnOutageAndResumeAfterIt`):

| Outage | Waiting calls | Requests during it | Last call ends after it |
|-|-|-|-|
| Refusing | 8 | 171 | 244 ms |
| Silent | 8 | 170 | 421 ms |
| Refusing | 1,000 | 1,163 | 545 ms |

These are hedged calls. After a silent outage a bulk upload waits for its stall threshold, 2 to 6 s, because duplicating large uploads earlier would congest a slow link.

## A saturated store

Wrong guess: the budget bounds the load. It does only while requests fail. A saturated store answers every request late, and each of those successes paid for 8 more hedges. `TestSaturatedStoreDrainsItsBacklog` simulates a FIFO store at 40% utilization that starts 2 s behind and also serves cancelled requests:

| Tokens for a success that came after its hedge was due | Requests for 3,000 calls | Failed calls | Backlog after 30 s |
|-|-|-|-|
| 8 | 14,998 | 1,433 | 30 s |
| 0.25 (chosen) | 3,184 | 0 | under 70 ms |

Hedges leave 8 tokens for retries, so a slow store that also returns errors still gets them. The cost: if most requests exceed their hedge delay, few are hedged. The tables above and below precede this change.

## Hedge delay

`BenchmarkHedgedPut`: 10,000 PUTs of 4 KiB on profile `s3`, three runs each, on a shared 32-core machine.

| Hedge after | p99, ms | p99.9, ms | PUTs per call | Read-back GETs per call |
|-|-|-|-|-|
| Never | 216, 201, 200 | 1,071, 1,073, 812 | 1.001 | 0.000 |
| 100 ms | 204, 209, 210 | 250, 265, 287 | 1.25 | 0.025 |
| 150 ms | 210, 207, 203 | 297, 291, 291 | 1.05 | 0.005 |
| 250 ms | 206, 204, 208 | 374, 388, 369 | 1.008 | 0.003 |

Hedging does not improve p99. It removes the tail beyond it. Packs use 150 ms and registers 250 ms. An earlier set of 150 ms runs overlapped a 400-process trial that saturated the CPUs; it gave a p99.9 of 357, 10,491 and 293 ms and at most 1.21 PUTs per call.

## Every PUT is conditional

With retries and hedges, a duplicate of an unconditional PUT can arrive after the object was confirmed, and if the store tears that duplicate it destroys the object. So a `Put` without a condition is sent as create-only. On a 412 the client reads the object back and either finds its own content or replaces it with `If-Match`. An intended overwrite costs three GETs and a second PUT, but data objects are never overwritten.

## Corrupt object or corrupt read

Declaring damage starts a repair and can mark history as lost, so one bad read is not enough. Stored damage repeats exactly and corruption in transit does not. The same invalid bytes three times are `object_corrupt`. Twelve invalid reads without that are `unavailable`.

## Rules in detail

| Situation | Behaviour |
|-|-|
| Whatever the AWS SDK retries or counts as throttling; also any network error, a damaged body, a listing without `IsTruncated`, 408, 409, or 5xx other than 501 | Retried with jittered backoff from 10 to 250 ms |
| Expired credentials | The AWS chain, credentials file included, is read again, at most once a second, and the request is retried. An unknown access key is retried only if that yields another. A request to a credential service times out after 5 s. |
| The machine's clock is wrong | The request is retried, signed with the time of the store's `Date` header. TLS certificates are still checked against the machine's clock. |
| Wrong region or untrusted certificate | Fails at once |
| Any other 403, or an absent bucket | Fails at once, unless it affects only one object |
| Some keys of a batch are not deleted | Only those are sent again |
| `bilberry restore` reads a database below 64 MiB | It uses six connections, until a read has waited 300 ms for one |
| Small read not complete after 150 ms | A second request runs beside the first |
| No byte transferred for 0.4 s (small reads, packs, registers) or 2 s (bulk transfers) | Another request runs beside it, at most 4 at a time. Uploads get 1 s more per MB, up to about 4 s. |
| A read fails or stalls halfway | The next request starts at the first missing byte, and must have the same ETag |
| A bulk transfer resumes after a pause | Requests beside it that are not ahead are cancelled. Later pauses get twice that time more, up to 14 s, also before the timeout. |
| No progress for 15 s | The call fails with `unavailable`. A transfer that progresses has no deadline. |
| Every request is slow | These delays grow to three times the mean latency, and a write's hedge to 1.5 times. A client has at most 128 range reads in flight, or four for each endpoint. |
| Requests fail or stall for 1.5 s with no success | The store shows as unhealthy |

A node has one budget of 64 tokens, which refills at 5 a second. Each retry, hedge and control round takes a token, or up to four for a body of several MiB. Reads, bulk writes, latency-critical writes and control rounds take turns when tokens are scarce. A connection attempt ends with its request.

| Observation | Result |
|-|-|
| A request that took a token succeeds promptly | It returns 8 tokens, so waiting requests resume within a second of the end of an outage |
| Any other success | It returns a quarter of a token |
| Answers or new connections are slow | The budget refills once per two round trips, down to one token in 8 s, and holds fewer tokens |
| A call times out | The number of calls that may start without a token halves, down to one. Each success raises it again. |
