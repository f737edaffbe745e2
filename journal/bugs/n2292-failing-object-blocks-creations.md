# n2292. One failing manifest blocks all creations while a node is down

**Found by:** an independent tester.

**Symptom:** A node was down and its tenants had failed over. While the store failed reads of one of their manifests, or of the abandoned index, every creation and fork failed after 15 s or more. With one failing copy, each node's first took 7 s.

**Cause:** The fix of [n1506](n1506-creation-takes-a-deleted-binding.md) made each creation depend on those objects.

**Fix:** Those reads end after 2 s without progress, and the objects of the name then decide. The cost: each creation waits that long while the object fails, and a name that has lost all three objects is not protected by an unreadable manifest or index.

**Test:** `TestFailingObjectOfASilentNodeDoesNotBlockCreations` in `test/lifecycle`.
