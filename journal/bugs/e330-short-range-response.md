# e330. A short range response was taken for a corrupt object

**Found by.** An independent tester.

**Symptom.** A proxy returned the first half of each range. Restores failed with `object_corrupt`, and `verify` reported an intact pack.

**Cause.** Any body shorter than the range counted as proof that the object ends there.

**Fix.** Only the object's size in `Content-Range` proves that now, and the client requests the rest of the range. A first attempt only repeated the whole request. That cured one short response, but a lasting fault then looked like an object that never reads, which is damage too. Cost: one request for each short response.

**Test.** `TestShortRangeIsDamageOnlyIfTheObjectIsShort`.
