# s23. A fork's loss became permanent when its source's lost archive expired

**Found by.** An independent tester saw a fork's `lost` stay after the source's objects had returned. A test of eleven such cases failed in those below; whether the tester met this cause is unknown.

**Symptom.** Both copies of an archive with a shared fork's base were lost. The source's history, or the deleted source, then expired. After the copies were put back, the fork's points stayed lost (P10, C13).

**Cause.** Expiry could not list the archive's generations, so it held nothing for the pin. It dropped the archive and left the intact snapshots and segments without a reference.

**Fix.** A lost archive does not expire while a pin is in its lost range, and neither do later generations or the deleted tenant. The horizon still advances. The cost is their storage, until the archive returns or the fork's base expires. [n1831](n1831-lost-pack-expires-under-a-fork.md) extends this to packs.

**Test.** `TestForkEndsItsLossOnceTheObjectsOfItsSourceReturn`.
