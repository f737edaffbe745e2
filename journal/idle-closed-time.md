# Closing time on an idle node

## Problem

An idle node wrote nothing, so the store could not prove that a past second had no commit. `bilberry restore --timestamp` refused it, even after a clean stop. Separately, a lost last pack looked like the end of the stream, and the restore said nothing.

## Options

Only the last was built. The others' request rates are computed.

| Option | Requests/s of an idle node | Result |
|-|-|-|
| The closing pack and its index write, every 5 s | 1.0 (3 PUTs and 2 GETs) | Rewrites the whole index each time. |
| One overwritten object with the closed time | 0.2 | Nothing fences it. A former owner could close a time at which the new one commits, unless sealers also swap it, which the first release would not. |
| An empty pack every 5 s, and the index every 20 packs | 0.24, measured with 1 and with 500 tenants, plus at most one batched delete a minute | Chosen. A seal fences it like any pack, and the first release reads it. |

Empty packs stay for `gc_grace`: 139 were stored with a grace of 10 min, which means about 740 with the default. A restore reads 32 slots at once either way. A node without tenants writes none, and an outage queues one.

A lost empty pack would have made every tenant's latest point fail for up to 100 s, until the next index write. Equal log offsets on both sides of the hole prove that it was empty.

Wrong guess: that the heartbeat was free for tests. Those of `internal/backup` simulate months, and went from 24 s to over 280 s. They now set a long interval.

## Seals

A seal closes time at the sealer's clock. That is safe at any skew, because the next epoch and every claimer start above it.

Nobody commits while a stream stays sealed, but a reader needs a clock to say for how long. Its own may be wrong, and the nodes' may differ from the store's by minutes. So it adds the store's own measure of the seal's age (`Date` less `Last-Modified`) to the seal's closed time, takes the minimum with its own clock and the store's, and subtracts 5 s.

## The unconfirmed last pack

Under load the next pack confirms one within 250 ms. After the last commit the closing pack did so after 1 s, and now does after 500 ms, with the index write left at 1 s.

| A commit every | PUT/s |
|-|-|
| 10 ms | 4.45 |
| 300 ms | 3.73 |
| 510 ms | 4.33 |
| 1,010 ms | 4.03 |

At 250 ms, a commit every 300 ms would cost about 7 PUT/s, more than a saturated node. Reporting a position only after the next pack would close the window, but would add a pack interval to every tenant's lag. Within the window the restore now states `complete_through` and names the absent pack.
