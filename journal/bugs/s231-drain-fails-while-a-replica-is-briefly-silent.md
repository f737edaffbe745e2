# s231. A drain failed while another replica was silent for a moment

**Found by:** CI, in one failure of `TestMoveAndDrainUnderLoad` on a loaded machine.

**Symptom:** A drain in a healthy cluster of three gave `conflict`: "no other node has replaced it". Nothing was lost.

**Cause:** An owner tells a leaving replica not to wait if its other peers have been silent for a quarter of `suspect_timeout`. That suits a stop. The check of [e202](e202-drain-leaves-the-only-log-copy.md) followed at once, and found the node still listed. A partition of 1.7 s gives the same error; that it was a stall in the failed run is inferred.

**Fix:** The check is repeated for four times `suspect_timeout`. Cost: a drain that must fail, as in a cluster of two, does so that much later, and a SIGTERM meanwhile waits for it: 8.1 s instead of 0.5 s in one run.

**Test:** `TestDrainWaitsForAReplacementThatIsBrieflySilent` in `test/lifecycle`.
