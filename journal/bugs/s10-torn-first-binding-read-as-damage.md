# s10. A name that was never bound gave `object_corrupt`

**Found by.** The simulation, in seed 400321. It came from the fix of [j7](j7-register-cases.md).

**Symptom.** While the store tore every upload of one node, other nodes refused the name that it was binding with `object_corrupt` (C9).

**Cause.** A repeated first binding used revision 2, as the rewrite of a lost record does. A torn copy of that revision counts as damage.

**Fix.** A name with neither a damaged copy nor a holder starts at revision 1. No cost.

**Test.** `TestTornFirstBindingLeavesTheNameFree`.
