# n902. An export reported a lost page as an outage

**Found by:** an independent tester

**Symptom.** The export of a shared fork, whose source had lost a snapshot chunk, exited with 6 and "unexpected EOF" at every attempt. It named no object (P11, O3).

**Cause.** The node read absent pages after it had sent the status 200, so it could only close the connection.

**Fix.** Open.
