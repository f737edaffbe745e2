# One timeout for a stop

## Problem

A stop waited for calls "while they make progress". That needed a report from every long loop, a header and a peer call for forwarded work, and three limits by kind of call and token. 14 bugs had this cause, 8 of them in fixes. A queued call ([s182](bugs/s182-stop-interrupts-a-queued-call.md)) and several kinds of call ([n2582](bugs/n2582-stop-bounds-some-calls.md)) were still interrupted early.

## Options

| Option | Verdict |
|-|-|
| Pass progress through every queue, and define it for `sync`, creations and drains | More of the same inference. A `sync` in a store outage has no progress to report. |
| Wait without a limit | A tenant could delay a stop until the service manager kills the node with an unpublished log. |
| One `shutdown_timeout` | Chosen. |

The default is 300 s, because the manual already told operators to allow at least 330 s before SIGKILL. The systemd unit has 330 s, and a test compares it with the default. A second signal ends the wait at once.

## Cost

- An import, export or restore of over 5 minutes is interrupted unless the operator raises the setting. It used to get up to the unit's hour.
- A `sync` during a store outage delays a stop by 300 s, where it was 32 s. The node serves meanwhile. `bilberry dev` sends the second signal after 32 s.

`progress.RecordWork` and its callers are gone, with a header on each forwarded request. The change removed about 410 lines of source and added about 80.
