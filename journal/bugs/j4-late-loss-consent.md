# j4. A late consent to a loss, and a lost pack below the mark

**Found by:** reading

**Symptom.** A delayed claim request could apply an operator's consent to another stream. With a lost pack below the mark, `accept-loss` retired the later txids.

**Cause.** The consent was a flag. For the second part see [e613](e613-accepted-loss-deletes-intact-packs.md).

**Fix.** The first part needed no change: `LossConsent` already names one stream and ownership epoch, and the former flag is ignored. The second is that of e613.

**Test.** `TestLossConsentAppliesToOneOwnership` in `internal/control/cluster`, and the tests of e613.
