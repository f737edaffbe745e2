# n1402. The fork of a repaired fork confirmed commits that did not restore

**Found by:** an independent tester, in the fix of [n907](n907-notified-fork-stays-protected.md).

**Symptom.** A shared fork found that a chunk of its source was lost, and began a repair. While its snapshots were pending, its own fork stayed protected, and `sync` confirmed a commit that did not restore (C11, B6).

**Cause.** Reports to forks wait for 2 s, and were dropped if the verification ended first, since a lost range then notifies them. A repair marks no object of an ancestor, so there was no such range.

**Fix.** The report of an ancestor's object is kept for as long as the fork's base is under repair, and a later owner or process repeats it. Cost: each informed fork restores its base once, and again after each restart or move during that repair, whatever damage caused it.

**Test.** `TestForkOfAForkIsUnprotectedWhileThatIsRepaired` in `test/lifecycle`.
