# n2391. An upload that had yielded its slot never got another

**Found by:** an independent tester, in the fix of n2006

**Symptom.** The store refused one tenant's large transaction for 10 s, while eight other tenants kept the upload slots busy. It was still not backed up 25 s after the fault, while the others' positions advanced (L5, O20).

**Cause.** An upload that had yielded restarted only if no new upload waited.

**Fix.** One upload that has yielded goes before the new ones at a time. Cost: stalled uploads can keep one of the six slots while others wait.

**Test.** `TestYieldedUploadRestartsWhileOtherUploadsWait` in `test/lifecycle`.
