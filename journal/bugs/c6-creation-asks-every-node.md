# c6. Every creation and fork asks every node

**Found by:** the scale study.

**Symptom.** On 400 node processes, 200 clients completed no creation in 20 s. After the loss of a zone, one creation made over 1,000 store reads.

**Cause.** The first fix of [n1506](n1506-creation-takes-a-deleted-binding.md) called every node, and read the index and manifests of each one that was late. That load made more nodes late.

**Fix.** The [name directory](../name-directory.md).

**Test.** `TestCreationForkAndRouteMissCostTheSameOnAnyNumberOfNodes` in `test/lifecycle`.
