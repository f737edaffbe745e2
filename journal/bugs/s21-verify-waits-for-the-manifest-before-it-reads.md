# s21. `verify` of a busy tenant waited for the manifest before it read anything

**Found by.** The [long fault campaign](../long-campaign-after-the-fixes.md), on a saturated machine.

**Symptom.** For a minute every `verify` of a busy tenant exceeded the client's 15 s.

**Cause.** A check is a sequence of store requests, and the starved emulator was slow to answer each. The check of the records and the review of the marks came first. Each can wait for all queued changes of the manifest, of which a busy tenant has many. Since format 3 a change takes four sequential requests instead of three, and the check of a name takes more too.

**Fix.** If records and marks take over 0.5 s, the objects are read meanwhile. The check uses that result unless a record was healed, damage was reported, or the marks or the protection changed. In those cases the early reads are wasted.

This shortens the sequence. A store that is slow enough still makes a check outlast any timeout, and such a client needs an asynchronous request. Committing queued changes in one write would shorten it further, and was not tried.

**Test.** `TestVerifyReadsObjectsOnceWhileItWaitsForTheManifest`.
