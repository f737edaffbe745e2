# n904. An undeletion shortened the retention of a fork

**Found by:** an independent tester

**Symptom.** A fork with `expires_in` of a year had got 2160h from a setting that was lowered again later. Its undeletion set 720h (C15).

**Cause.** The fix of [e402](e402-undeleted-fork-lost-its-retention.md) applied the period that the fork had inherited, also if its own was longer.

**Fix.** An undeletion keeps the longer period.

**Test.** `TestMakePermanentKeepsARetentionThatASettingHasLengthened`.
