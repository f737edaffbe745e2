# e214. `doctor` passed a certificate that other nodes reject

**Found by.** An independent tester.

**Symptom.** With an intermediate certificate missing, `doctor --config` passed and no node became ready.

**Cause.** It checked the host name and the expiry, but never the chain.

**Fix.** It verifies the file's chain against `tls_ca_file` or the system's roots, as a peer does. No cost.

**Test.** `TestCertificateMustBeOneThatOtherNodesAccept`.
