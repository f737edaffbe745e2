# s8. Two tests raced a repair

**Found by.** Continuous integration on a starved machine.

| Test | Symptom and cause | Fix |
|-|-|-|
| `TestFailoverKeepsTheOnlyCopyOfADeletedTenant` | It required the database at its old path just after a restart. The node moves it to `retired/` within 200 ms, and back later. | The exact restore at its end shows that the files were kept. |
| `TestLostRangeIsShownAndRefused` | No loss appeared. Since [n104](n104-packs-deleted-after-their-segment-is-lost.md) a deleted segment can be written again from its packs. | It deletes those packs too. |
