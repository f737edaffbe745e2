# w301, w307, w316, w317, w320. Recovery forgets a field of the manifest

**Found by:** an independent tester.

**Symptom:** After a recovery, `token revoke --all` spared the tokens of a lost rotation (w301), idle times of a followed file were lost (w307), a tenant was cut over without the file's last commits (w316), every shared fork uploaded two snapshots (w317), and an absent fork held its source and a quota slot (w320).

**Cause:** Each capability added fields that recovery copied as they were.

**Fix:**

- w301: a revocation of all tokens takes at least the ownership epoch, which a recovery raises by a million. Raising the token epoch in the recovery would end every existing token.
- w307: the agent's watermark of the last state goes into `GapWatermarks`, and the gap starts after it.
- w316: a cutover whose txid is lost is undone.
- w317: the generation after the gap is shared, and a fork is shared while all of its generations are.
- w320: the pins and slots of a fork without any state are removed. Those of a fork with a damaged manifest stay.

`recoveryRules` declares a rule for each field, and a test fails for a field without one.

**Cost:** No new stored field. Recovery reads one watermark record for each followed tenant.

**Tests:** `TestEachFieldOfAManifestHasARecoveryRule`, `TestRevocationOfAllTokensCoversThoseOfALostRotation`, `TestRecoveredSourceHasItsIdleTimesAndNoCutoverWithoutItsCommits`, `TestRecoveredClusterKeepsSharedForksAndForgetsAbsentOnes`.
