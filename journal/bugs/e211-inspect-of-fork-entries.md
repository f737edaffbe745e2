# e211. `inspect` refused an owner token's fork entry, and passed truncated objects

**Found by.** An independent tester.

**Symptom.** The entry gave `invalid_request`. A segment that was cut between two blocks (n302, from a second tester) was described as valid.

**Cause.** The table of keys lacked the entry's longer form. Blocks were checked one by one, and nothing was compared with the whole object.

**Fix.** The key is added, and a segment or snapshot object is compared with the checksum in its tenant's manifest. Cost: `inspect` reads that manifest, its archives and chunk lists.

**Test.** `TestEntryOfAnOwnerTokensForkIsDescribed` and `TestObjectThatIsTruncatedAtABlockBoundaryIsCorrupt`.
