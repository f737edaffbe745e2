# t281. A verification report overstates a `verify` call

**Found by:** an independent tester.

**Symptom:** `verify --from-txid 2 --to-txid 3` was listed as a passed check of the whole backup. So was a call on a tenant with lost txids. A report for `--tenant id:ID` was empty, and succeeded.

**Cause:** The record had only the head and the newly damaged objects. The filter took any text for a name.

**Fix:** A partial call is a `verify_range`, and the message has its range and the lost txids. The result stays that of the call. Reports refuse a filter that is no tenant name.

**Test:** `TestVerificationOfAVerifyCallStatesItsRangeAndTheLostTxids`.
