# n1871. An interrupted creation is listed as a former holder of its name

**Found by.** An independent tester.

**Symptom.** A node crashed between a creation's manifest and its name, and the repeated creation succeeded. Once the name was reused, the first tenant was listed under it, although it had never had it (C5).

**Cause.** The fix of [s13](s13-refused-creation-takes-the-name.md) recognises a refused creation by its short retention. A recovery deletes an interrupted one with its whole retention.

**Fix.** That recovery sets `creation_aborted` in the manifest, and no inference from times applies to such a tenant. Shortening its retention was rejected, since a fork with a pending name may have been acknowledged. The field needs format 4, so a creation that was aborted before then can still be listed.

**Test.** `TestInterruptedCreationIsNotListedAfterItsNameIsReused`. `TestInterruptedCreationOfFormat3IsNotListedAfterItsNameIsReused` shows the case that is still open.
