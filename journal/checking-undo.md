# Reverts, table restores and marks in the checker

The checker compared commit logs and diffs under faults, but sent no revert, table restore or mark.

## The expected rows

| Option | Result |
|-|-|
| Tenants and a judge of their own | They would meet no fork, in-place restore, move or damage |
| A revert of the existing tables, replayed in SQLite | A txid without a reply must be explained before the replay, and a ledger does not show a revert |
| **One more table in every write, modelled in Go** | Its rows are known at each txid. Values are unique, so a later write is a later difference. |

So the checker reverts only that table of integers. Schemas, triggers and constraints are left to the property tests of `sqlite/undo`. A commit from before the upgrade can add conflicts that the model does not expect.

Each call has an attempt id. It is repeated while its outcome is unknown, and again at random later times. The judge merges those requests, and lets them explain one txid.

## Marks

With 30 days of retention, a mark that kept nothing would pass. One further tenant has a retention of 2 s. Its txids cannot be restored later, so each of its writes follows a read of the ledger.

## Results

Seven default campaigns compared 252 reverts, 316 table restores, 390 repetitions and 1,368 reads by mark, 610 of them beyond retention. None differed.

| Bug planted in the service | Violations in a campaign of 25 s |
|-|-|
| A revert overwrites changed rows | `undo` 18, `content` 66 |
| Attempt ids are ignored | `undo` 10, `txid_meaning` 6 |
| A table restore reads the previous txid | `undo` 17, `content` 159 |
| Expiry holds nothing for a mark | `damage_report` 32 |
| A repeated mark moves | `mark` 128, `content` 26 |

Two of the seven failed otherwise, at a load of about 200 on 26 cores: too few faults, a `verify` that timed out, and one `timestamp_uncertain` 86 s after the last crash. At that load the previous checker also missed the minimums of the long campaign, so those were not measured again.
