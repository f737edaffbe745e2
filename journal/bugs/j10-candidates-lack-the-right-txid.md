# j10. `timestamp_uncertain` names candidates that lack the right txid

**Found by:** the simulation.

**Symptom:** Seeds failed with `timestamp_untrue`: the candidates began too late, or ended too early.

**Cause:** For a timestamp before the retention horizon, the oldest retained generation was taken for the tenant's first, so the candidates began above the expired answer. The search also omitted [unpublished commits](e607-unpublished-commit-is-omitted.md), expired ones, and a commit that shares its time with the oldest base.

**Fix:** A time before the horizon of an older tenant is `point_expired`. `from_txid` is 0 if an expired commit is a candidate. The search ends at the base's txid, not at its time.

**Test:** `TestTimestampIsExactOrNamesEveryTxidThatTrueTimeAllows` compares the resolver with every order of true times that random ranges allow, and also rejects superfluous candidates.
