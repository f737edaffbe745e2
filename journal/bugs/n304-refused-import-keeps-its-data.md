# n304. An import that loses its name keeps its data

**Found by:** reading, and an independent tester.

**Symptom:** The losers of overlapping imports stayed in the store and on disk for the whole retention, in no listing.

**Cause:** Only a refused fork had its retention cut to a minute.

**Fix:** Every refused creation has. One that recovery deletes after a crash keeps its retention, because the previous release may have acknowledged it.

**Test:** `TestImportThatLosesItsNameKeepsNoData` in `test/lifecycle`.
