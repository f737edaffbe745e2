# v66, v67, v71. Three faults of tests

**Found by:** a review of the tests of 0.5.

| Id | Cause | Fix |
|-|-|-|
| v66 | `TestOverflowOfTheFailureLogStopsOnlyTheTransactionsOfItsSender` sends 33,000 requests between two of one session, which expired after a real 30 s under the race detector. | The tests of `server/sqlapi` run with a session timeout of an hour. The timeout itself is tested in `server/hrana`. |
| v67 | The checker did not wait for the expiry before a mark if any txid was lost. | Only a lost txid of a mark exempts it. |
| v71 | `runAfterPut` also ran its action after a refused PUT, so a scenario could stop a node before the write that it meant. | It waits for status 200. The one scenario that means a refusal says so. |

**Cost:** None.
