# n2335. One failing manifest stalled all listings of a tenant's forks

**Found by:** an independent tester

**Symptom.** The store failed the manifest of one token's fork, and that token sent three listings. Another token's listing, which does not need that manifest, took 29 s (K16, L6). Before the fix of n2011 it answered at once.

**Cause.** A share runs one listing at a time, and each listing that reads the manifest holds that permit for 15 s.

**Fix.** Each token runs one listing at a time, and the listings of a share have 128 concurrent reads in all. Cost: listings of one token, or of the administrator, still queue behind each other.

**Test.** `TestFailingManifestStallsNoListingOfAnotherToken` in `test/lifecycle`.
