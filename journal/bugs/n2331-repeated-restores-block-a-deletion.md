# n2331. Repeated restores blocked a deletion or move

**Found by:** an independent tester

**Symptom.** An owner token repeated an in-place restore on one connection. Five deletions in a row by the administrator gave `conflict`, as did some moves and drains (P12, O9). With writes instead of restores, each succeeded at once.

**Cause.** A running restore refuses a deletion or move, and the next restore starts a round trip after it.

**Fix.** Open.
