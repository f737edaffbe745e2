# n602. A restarted replica discarded its uncompacted frames

**Found by:** an independent tester

**Symptom.** Both replicas were restarted in turn while the owner committed. Then an uncompacted pack and the owner's machine were lost, and the claim failed with `object_missing` (B8, P6).

**Cause.** A copy that ended below the released offset was deleted and started again there. A node that left the members also stopped keeping released frames.

**Fix.** Open.
