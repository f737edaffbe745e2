# e402. An undeleted fork lost the retention of its source

**Found by:** an independent tester

**Symptom.** An expiring fork of a source with 2160h was undeleted, and got 720h.

**Cause.** The short retention of a shared fork overwrote the inherited one. The undeletion only cleared `explicit`, also that of an operator's setting.

**Fix.** From format 3 on, `origin.permanent_retention` keeps the inherited period, or one that an operator sets later. An earlier fork takes the longer of its own and its source's current period.

**Test.** `TestUndeletedForkHasTheRetentionOfAPermanentOne` in `test/lifecycle`.
