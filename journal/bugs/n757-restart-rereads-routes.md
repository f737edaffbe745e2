# n757. A clean restart sometimes makes other nodes read its routes again

**Found by:** repeating `TestRestartKeepsTenantsAndRoutes`.

**Symptom:** Its `stop` case failed in 1 of 60 runs, and after the first fix in 1 of 150.

**Cause:** In the first failure the stop marker's upload took 1.5 s and was not hedged, so the restart outlasted the time for which routes are held. The second had a short restart. Its likely cause is a probe that the owner answered as ready just before it stopped, and whose answer arrived after a refused request: the entry node then concludes that the tenant has left. The trace does not show probes, but a unit test reproduces that order.

**Fix:** The marker's upload is hedged. A lookup confirms the answer of a probe that began before it with another probe. The cost: one more round trip for some lookups after a move.

**Test:** `TestRouteIsHeldDespiteAReadyAnswerThatPrecedesTheStop` in `internal/control/cluster`. The hedge has no test of its own.
