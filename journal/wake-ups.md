# Fewer wake-ups below saturation

## Problem

At 2,500 txn/s the Go runtime's monitor thread took a tenth of the owner's CPU time and almost a third of a replica's. It sleeps for 20 µs at a time while any goroutine runs.

## Timer slack

A timer slack lengthens those sleeps. For all threads it had slowed a lone client by 10%, and setting it for one other thread needs `CAP_SYS_NICE`. A node now sets its own slack to 0.5 ms and executes itself again, so that every thread inherits it. Then each thread but the monitor resets its own.

`bilberry bench clients --patterns open-loop --cores 8 --size-scale 0.1`, in µs per transaction, three runs each:

| | Owner | Both replicas |
|-|-|-|
| `8b00272` (48% stolen in the first run) | 599, 501, 422 | 165, 126, 103 |
| All changes but the slack | 506, 405, 520 | 129, 119, 134 |
| All changes | 366, 437, 387 | 92, 92, 91 |
| All changes, and the second replica served every 50 ms | 490, 383, 438 | 80, 101, 67 |

The owner's figures are within the noise. Switched within one process, the slack changed its CPU time by +2, -4 and -6%.

**Wrong guess.** Separate runs at saturation were 20 to 85% faster without the slack, three times in a row. Switched within one process, the slack saved 0 to 4% there. The machine's speed had changed between the runs.

## One prompt replica

The last row is a one-line experiment, a sleep in one sender, with no fallback for a slow first replica. It saves about 10 µs of 500 and leaves the third copy 50 ms behind, so it was not kept.

The capture and compression of text and large values were not changed.
