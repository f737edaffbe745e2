# n704. A fork's position passed its hold

**Found by.** An independent tester, by reading. It was reproduced in a test, not on processes.

**Symptom.** A fork that was copying its base met damage in its source. It stayed `protected`, and its position advanced, until the repair's generation was committed. A restart during the repair would then report the hold's lower txid (P1, C11).

**Cause.** That path committed the hold without stopping the position first.

**Fix.** The position stops during that commit. No cost. A freeze until the next verification was tried first, and made `verify` report a repaired fork as unprotected.

**Test.** `TestHoldOfAForkWithALostBaseIsNotBelowAReportedPosition`.
