# s4. `compact` reported a merge input as missing that nothing had damaged

**Found by.** The fault campaign on starved machines.

**Symptom.** `compact` failed with `object_missing`. The test reproduces that, but the run's logs do not prove the same cause.

**Cause.** The manifest swap of a cancelled merge can take effect late. Its inputs are then collected while the next merge reads them.

**Fix.** After damage a merge reloads the manifest, and plans again if its inputs are no longer referenced. Cost: one manifest read after damage.

**Test.** `TestMergeInputsThatALateSwapHasReplacedAreNoDamage`.
