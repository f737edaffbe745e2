# Wrong timestamps after a suspension

Five of 20,000 simulation seeds resolved a timestamp to a commit that was really made after it.

| Seeds | Cause | Change |
|-|-|-|
| 3234, 5185, 10095, 18817 | The owner committed after a suspension, and was killed or fenced before the store answered it. Only its memory held the evidence, so the seal published those commits as certain. | The final log record carries the time's possible error. A recovery stores the ranges before its seal. |
| 8321 | All nodes stepped back just after a suspension. They jumped to their own time, and took the store's step as proof that the store was wrong. | After a jump the monotonic clock supports neither side, so the disagreement is recorded. |
| 4591 (a later campaign) | A fork that was made during a step had no record until it committed, so it gave `point_expired`. | An attach counts as a use of the clock. |

Reading the code showed two more windows. A pack could be the first request after a suspension, and so precede its range: the writer now asks the store first if the machine's clock has stepped ahead. And peer readings from before the suspension refuted the store for 2 s: they no longer do while the machine's clock disagrees too.

## Options

| Option | Result |
|-|-|
| Hold commits until the store has answered | A clock step during a store outage would stop writes. |
| The sealer applies its own ranges | It has none after a restart, or if only the owner was suspended. |
| `CLOCK_BOOTTIME` | It counts a system suspend, but not every pause of a virtual machine. |
| A flag in the log record | Chosen. It is as durable as the commit, and adds no bytes while the clocks agree. |

A step of one machine's clock looks like a suspension until another clock is read. The sealer discards the bound if the time that this clock showed has still not come, so a large step before a crash stays exact.

## Early expiry

The simulation applied shared clock faults only under a long retention, which hid a real fault. A commit or deletion that is timed early made the state before it expire early by as much. The expiry clock did not prevent that, since it only delays a jump, and a restart forgets up to 15 minutes of it.

Expiry now moves its cutoff before every such commit in the time record, which costs two GETs for each run. A detach counts as a use of the clock, so a deletion has a range too. The first version ignored `until`, and kept deleted tenants for the whole size of a brief step (seeds 168 and 181).

## What remains

- The lifetime of an expiring fork starts at the node's time, so a clock that is behind shortens it. Its backup stays for its retention.
- The wrong candidates of seeds 199 and 12858 led to [j10](bugs/j10-candidates-lack-the-right-txid.md), and the ranges that a crash lost to [j9](bugs/j9-silent-clock-errors.md), which lists what is still open.
