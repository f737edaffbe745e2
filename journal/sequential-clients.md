# No commit delay for a sequential client

## Problem

Commits are grouped once per `commit_interval`, because three fsyncs cost more than the commits. A client that waits for each response therefore got one commit per interval whenever the node had other traffic.

## Options

| Option | Result |
|-|-|
| No interval | An earlier prototype: replicas +130% CPU at 2,500 txn/s, and 19% fewer commits at saturation. |
| Skip it for a tenant's only waiter | Does nothing for a client of a busy tenant. |
| Skip it on a connection that is reused at once | A pool reuses its newest connection at once too. Without the interval that happens more often, so the mistake would sustain itself. |
| A score for each connection, stream and tenant | Chosen. A request within 3 ms of the last response adds 1, any other subtracts 12, and 10 qualifies. A pool's connections are buried too often to keep a score: under 1% of requests qualify in a model from 100 to 10,000 txn/s. |

The tenant has a score because some drivers open a connection for each request. Above 16 concurrent requests for each core nobody skips, since the node is saturated anyway.

## Figures

`bilberry bench clients --cores 8 --size-scale 0.1 --duration 6s`, three runs each on a 32-core virtual machine that ran nothing else. The host took over half of the CPU time in the first run of `8b00272`.

| txn/s of one client beside 2,500 txn/s | `8b00272` | All changes but this | All changes |
|-|-|-|-|
| On a quiet tenant | 149, 185, 187 | 183, 185, 181 | 667, 787, 788 |
| On the busy tenant | 149, 185, 187 | | 789, 645, 755 |

While such a client runs, the two replicas take 193 to 207 µs a transaction instead of 101 to 118. Without one, they take 91 to 92 µs, and 89 to 102 with the change turned off.

A client whose round trip and own work exceed 3 ms is not recognized. Separate machines were not measured.
