# t100. An unchecked commit resolves a timestamp

**Found by:** an independent tester, from a limit that the design states.

**Symptom:** Every node was paused for 3 s with its clocks, and the owner committed. While the store's answers [hid the pause](n652-slow-answer-hides-a-pause.md), a timestamp in it selected that commit (P3, C16). The tenant had not moved.

**Cause:** A pack stated that its commits were unchecked, but only a seal or a move turned that into a range. Readers ignored it.

**Fix:** Such a pack adds one range to those of its writer, with the lag that the last answer allows. Readers apply it to every tenant of the stream. The next pack replaces it, and no manifest gets it, so a slow store alone refuses no timestamp permanently.

| Option | Why not |
|-|-|
| Readers refuse every unchecked commit | A store that is always slow would resolve no new timestamp, even of an idle tenant. |
| A provisional range for each tenant, as in a move | Two manifest writes for each tenant that commits. |
| State every lag | A fast answer gives a bound of up to 2.1 s if the store's second changes during the request. A healthy store would refuse recent timestamps. |

**Open:** A bound of at most 2.1 s is not stated, which exceeds the tolerance by a second. Packs of format 4 have no such range.

**Test:** `test/lifecycle/timestamps_slow_store_test.go`. `TestShortPauseThatSlowAnswersHideSelectsNoOtherCommit` is expected to fail.
