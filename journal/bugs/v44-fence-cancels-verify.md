# v44. Each fence cancels `verify`

**Found by:** the measurements of the project, and reproduced by an independent tester.

**Symptom:** With its owner stopped for 2.6 s in every 8 s, a `verify` of 11 s failed until the tenant left that node.

**Cause:** A fence ends the tasks of the epoch, and the next call starts from the first object.

**Open:** The check must outlive its epoch, or keep its progress.

**Test:** `TestVerifyEndsAlthoughItsOwnerIsFencedRepeatedly`.
