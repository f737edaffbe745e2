# A clock that one machine cannot move

## Problem

A node trusted its wall clock. Commit times and closed times never decrease, and expiry is final, so a brief error was permanent. With the clock one hour ahead for 4 s, every commit of the next hour carried that one time, and a fork "to a second ago" silently selected an older state. With 31 days, history that was seconds old expired, as did a tenant deleted seconds before. The same clock also dropped token revocations whose tokens it believed expired.

## Options

| Option | Why not |
|-|-|
| Monotonic clock only, anchored at start | A node that starts with a wrong clock keeps it. The monotonic clock stops while a VM is suspended. |
| The store's `Date` only | One second of resolution, and a single MinIO host is as likely to be wrong as a node. A client on the node's machine expects its own "now" to include the commit that just returned. |
| Guard only expiry and closed time | It leaves commit times, deletion times, pins and tokens, each needing its own guard. |
| Stop the node when its clock steps | It turns a harmless event into a failover. |
| A vote behind the one `Clock` function | Chosen. No caller changes. |

## Decisions

- The wall and monotonic clocks share one vote. With a vote each, an unsynchronized machine would outvote the store and a peer with one oscillator.
- Peers report their machine's clock, not their elected time. Otherwise one error could be counted twice.
- A tie keeps the current time. So a single node ignores steps of its own clock and of the store's, and still follows when both step, which is what a suspension looks like.
- The store has a veto beyond 15 minutes, because a fleet shares its time servers and could be wrong together. S3 refuses signatures at that distance anyway.
- At start, with only two clocks that disagree, the store wins up to 15 minutes. Beyond that the node waits, since either guess could expire history: a late clock at once, an early one through a deletion time that looks old after the correction.
- Intersecting successive `Date` readings locates the store's second to within a round trip. Without that, a clock 0.5 s off would agree with every other reading.

`Now` costs 123 ns against 91 ns for the system clock (`BenchmarkNow`, one run on a busy machine). It is called once per commit. No request was added.

## What remains

Errors under 100 ms are followed. After a suspension, times are early until the next answer of the store; a node with replicas has been fenced by then. Two machines that are wrong by the same amount, under 15 minutes, can outvote the store for a node that starts then.
