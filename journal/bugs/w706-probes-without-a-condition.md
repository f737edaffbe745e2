# w706. Probes had no condition

**Found by:** an independent tester.

**Symptom:** A node did not start under a bucket policy that requires `If-Match` or `If-None-Match` on every PUT.

**Cause:** The probes of checksums and deadlines were unconditional.

**Fix:** Every probe is create-only. The wrong checksum is sent while the key is still absent.

**Cost:** None.

**Test:** `TestProbesPassUnderAPolicyThatRequiresAConditionOnEveryPut`.
