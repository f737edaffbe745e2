# n1701. On SeaweedFS, a prefix that ends in 0 listed no tenant

**Found by:** an independent tester.

**Symptom.** `tenant list --prefix 0` omitted the tenant `042`, and `--prefix shop10` omitted `shop10` once a page of names began with `shop1-` (V5, K16). The search of the console makes the same call.

**Cause.** The listing starts after the prefix with its last character decremented, which for `0` is a slash. SeaweedFS takes that for the end of a path element.

**Fix.** It starts after a period instead. In byte order `shop1` then precedes the matches, so the page is read again after it. Cost: a second listing in that case.

**Test.** `TestPrefixListingIsCompleteInTheOrderOfEachStore`.
