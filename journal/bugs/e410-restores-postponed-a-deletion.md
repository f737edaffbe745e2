# e410. Repeated restores kept a fork from being deleted

**Found by:** an independent tester

**Symptom.** A client repeated a restore to a future txid. The fork outlived `expires_at`, and the administrator's deletion gave `conflict`.

**Cause.** The restore waited 5 s for its point inside the lifecycle task, and a running task refuses a deletion.

**Fix.** The point is resolved before the task. A live fork past its lifetime refuses a restore or reset with `conflict`. A restore that a deletion overtakes meanwhile is refused, and undeletes nothing.

**Test.** `TestRefusedRestoresDelayNoDeletion`, `TestSuccessfulRestoresDoNotProlongAFork` and `TestRestoreThatADeletionOvertakesDoesNotUndelete` in `test/lifecycle`.
