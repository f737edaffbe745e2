# n604. A restore stopped at collected packs that followed a kept one

**Found by:** an independent tester

**Symptom.** After a rollback of the stream index, `bilberry restore` exited 0 with txid 46, although 51 was published (B6, B7).

**Cause.** The fix of [n107](n107-restore-stops-at-collected-packs.md) listed the packs only if the one at the mark was absent. Packs are not collected in order: that one had a neighbour's uncompacted commit.

**Fix.** Open.
