# One retry budget, and when it backs off

## Problem

With 50 nodes and the emulator on one core, no pack was published long after the load had stopped. The emulator's accept queue held 4,096 requests whose senders had given up, so each new one waited longer than the 15 s timeout. A node had four budgets of 5 requests a second, a second series of pack uploads, free first attempts for callers that repeat for ever, and dials that outlived their requests.

## Options

`TestFiftyNodesOnOneCore` on real processes, one run each, on a shared machine. Each row adds to the one above. The figure is the time from the end of the load until lag is under 2 s.

| Change | Result |
|-|-|
| One budget of 5 a second, write hedges that follow the latency, no second series, dials bound to attempts | Never: 250 requests a second are still too many |
| One token per round trip; a timeout closes a window of free first attempts | 79 s. The store was idle after 15 s, but nodes that sent nothing never learned that. |
| The window keeps one call; the mean latency falls quickly; at least one token in 2 s | Never. With no answers there are no latency samples, and nodes stayed at 1.4 requests a second. |
| No such floor; a timeout after slow answers counts as a slow answer; the burst shrinks with the rate | Never |
| One token per two round trips | 34 s |
| **A connection that takes over 1 s counts as a slow answer** | 9.9 s |
| Reset abandoned connections, so that the store drops their requests | 11.9 s; not kept |

A node whose every request is dropped cannot tell overload from a partition, after which it should probe at the full rate. A slow connection tells them apart. That such nodes made up the remaining load is an inference from the last gain; it was not observed directly.

Ten or fifty stream writers with real clients under simulated time (`internal/log/stream/overload_test.go`):

| | Before | After |
|-|-|-|
| Recovery after 60 s at ten times the capacity | 52.5 s | 10.3 s |
| Requests during that overload | 39,154 | 4,925 |
| Lag on a healthy store: p50, p99, maximum | 201, 380, 540 ms | 203, 380, 537 ms |
| Slowest writer after 60 s of 503 responses | 0.68 s | 0.46 s |
| Slowest writer after 60 s without responses | 0.41 to 0.57 s in six runs | 0.62 s; 0.51 to 0.73 s with earlier rows |
| Requests during those outages | 12,107; 8,445 | 3,752; 3,749 |

The end of a silent outage is noticed up to 0.2 s later, with fewer than half the probes.

**Wrong guess.** The first row passed the simulated overload in 14 s and looked sufficient. In that model the store regains three times the capacity that the load needs. On one core it has only the CPU that the waiting nodes leave.
