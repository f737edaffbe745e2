# n1833. A shared fork never learned that its base was lost

**Found by.** An independent tester. `e2624c4` has it too.

**Symptom.** A source lost a snapshot chunk while its fork's node restarted. The source listed the loss, and that history expired. The fork stayed `protected` past its next scrub, and `sync` confirmed a commit that did not restore (B6, C11).

**Cause.** The source repeated its notification only while the pin was in a lost range, and expiry removed that range. The checks of held objects skip a snapshot that is known to be damaged, and a shared fork's own checks read only the pages that it has changed.

**Fix.** The source notifies each fork to whose txid the manifest lists no held path without known damage. That needs no new field, so it also applies to history that an earlier release has expired. The cost is one call for each such fork at every audit.

A mark of valid objects that restore another database still ends with its generation. No fault is known to produce one.

**Test.** `TestForkIsStillNotifiedAfterItsLostBaseHasExpired`.
