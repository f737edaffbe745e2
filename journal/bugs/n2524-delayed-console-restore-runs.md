# n2524. A delayed console restore ran after the page had reported its failure

**Found by:** an independent tester, from a lead of another.

**Symptom:** A proxy held a restore request and closed its connection. Chromium repeated it while the owner was down, and the page said "Restore failed". The first request then arrived and replaced the live database, with no receipt (C1, K25).

**Cause:** A refusal only read the attempt's record ([n1659](n1659-console-repeats-a-restore.md)), so a later request of the attempt could still create it.

**Fix:** The console adds the preference `final-refusal`. A node that refuses such a call creates the record itself, with the error, which any later request of the attempt gets. Other clients may repeat a refused attempt on purpose, so this is not the default. Cost: one small permanent object for each refused fork or restore of the console, and `outcome_unknown` if it cannot be written. Nodes of earlier releases ignore it, as in n1659.

**Test:** `TestDelayedRestoreDoesNotRunAfterItsRepetitionWasRefused` in `test/console`.
