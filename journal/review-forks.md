# Review of lazy, shared and expiring forks

An independent reading of pins, expiry, creation and owner tokens. Each of the first five rows has a test that failed before its fix.

| Finding | Effect | Fix |
|-|-|-|
| Expiry held the generations of its plan. A merge could replace their segments while it read the next snapshot. | **The fork's base was deleted**: the inputs as garbage, the output as an orphan. | The selection uses the manifest of the swap. |
| A snapshot with a damage mark was not held. | **One lost chunk cost a fork all the others.** | It is held and marked `superseded`, so the path behind it stays too. |
| Recovery repeated the pin of a fork whose name was still pending, and a tombstone refuses that. | **An acknowledged fork was deleted** if its source expired first. | A pin in the source's manifest counts, also while its owner is down. |
| The expiry of a fork came from a clock that had stepped back. | It was deleted when the clocks were corrected. | The log's closed time bounds it, as for a deletion. |
| The cursor of a listing was the last key examined. | With `limit=1` an owner token read the names and ids of all forks of its tenant. | The key has the token's id, and the listing skips other keys. |
| A deleted permanent fork went on to hydrate and upload. | A whole copy on disk and in the store. | It becomes shared, if its source has under 1,000 pins. Without that bound, a pipeline's 30-day pins would refuse expiring forks. |

Our first two tests of the clock passed: a recent point's commit time hid the error.

## The second serial read

Fork of 3 MB to its first write, in simulated time, 60 forks a run, as the mean of each run in ms:

| Variant | Runs |
|-|-|
| Before | 519, 511, 509, 508, 499 |
| The indexes start beside the name check | 504, 507, 504 |
| That, and the pin beside the name check | 499, 471, 445 |
| **The source reads for the pin's swap as soon as it has resolved the point** | 480, 497, 482, 481, 482 |

The third makes each request for a name in use write a pin and a permanent fence. The fourth writes nothing.

## Left as it is

- Recovery deletes a pending tenant that has lost its name. It cannot tell that case from an interrupted creation that the client repeated, and no call deletes a displaced tenant. An acknowledged one is affected only if it has no commit and both copies of its binding were lost. It stays restorable by id.
- Expiry does not read a snapshot before it holds that in place of older ones. It relies on the last scrub.
- An owner token can tell that a name exists from timing or from `unavailable`, as it can from a fork's `tenant_exists`.
- Request limits are kept by name. The tokens of a deleted source's forks count against a later tenant of that name.
- A fork that becomes shared after a checkpoint still reads its base once, to prove its snapshot view redundant.
- `TestForksOfOneOwnerTokenShareItsDiskSpace` failed once, and then passed 32 runs. With staggered forks one node admitted 14 where 13 fit its share, by 1 MB, probably because a reservation is briefly low during hydration.
