# Review of the tests, rules and promises that fixes changed

A second reader, a model that wrote none of the fixes, read each change from `ad6a748` to `09f2b09` that removes or alters a line of a test, a helper, a checker, a simulation rule or a promise. Changes of signatures, versions and request counts, and those that only add strictness, are not listed.

| Change | Verdict | Result |
|-|-|-|
| The simulation excused an error that names an intact stream index, after both copies of a manifest were rolled back or lost | Weakened: the witness must undo that | Removed. Seeds 1 to 600 of `a75b9e5` did not need it. |
| Every process of a test cluster may take 52 s to stop, not 20 s | Weakened for stops without a running request | `bilberry dev` shares the constant, so it stays. `TestNodeWithoutRunningRequestsStopsWithin20Seconds` has the old limit, also in partitions. |
| `createRepairWithoutSource` allowed 3 minutes for a repair to start, not 1 s | Weakened beyond the added manifest writes | Now 2 s, with no failure in 40 runs. With 1 s, 3 of 40 failed. |
| `drainOtherNodes` accepted a refused drain | Weakened | It requires success again. Two call sites where no other replica exists accept the refusal. |
| A store reader's `timestamp_uncertain` may lack `to_txid` | Right: it cannot know unpublished commits | The error must now give that reason. |
| The simulation excuses an answered time that a wrong clock later gives to another commit, if it is then refused | Within the published limit of P3; seed 288 of `a75b9e5` needs it | P3 had dropped that limit, and states it again. |
| It excuses a pack that a returning former owner repairs, and a time after an accepted loss of the last txid | Right: each needs evidence and has a negative test | Kept, although 600 seeds needed neither |
| Timestamps are refused during a forward step of the store's clock, and no longer exact | Right, and a cost: a pause of every node gives the same readings | Kept. The old assertion failed 4 of 4 runs. |
| Standby tests run without scheduled verification | Right: the hourly audit met a count of requests in 1 of 60 runs | Kept |
| Tests of a lost segment or pack also delete its packs or refuse its upload; undo tests damage after the restore | Right: the old fault is now repaired | Kept |
| The test of dial pacing, a check of a database's path, two of `pending_name`, and the ban on reads by an in-place restore are gone; a future `backup_time` is refused | Right: each follows a fix, and has a replacement | Kept |
| The documents add limits: a stop waits for `query_timeout` or 5 minutes; an uncertain commit waits up to 5 s before format 2; a token's poll needs the owner; several changes of owner can give `outcome_unknown` | Narrower than the earlier wording; each is the cost or the bound of a fix | Kept |
| The 14 known contradictions between documents | 13 were gone | The glossary still said that a shared fork takes no snapshot. Corrected. |

Each of the seven expected failures shows the effect in its README entry, with these gaps:

| Entry | Not shown |
|-|-|
| e104 | A deletion; `TestOutageDuringTheWriteOfADeletion` now shows it |
| e602 | The reuse of txids, and the case before format 3 |
| j9 | A paused replica, an unacknowledged commit, and `--store` without a crash |
| j18 | The delay itself. The test shows one cause, and `make test-overload` measures it. |
| n206 | An invalid token, and a request that reaches no node |
| n301 | MinIO's suffix. The store is a fake of SeaweedFS. |
