# x8, x10. A page outlived its session, and showed old data as current

**Found by:** an independent tester.

**Symptom:** After a revocation during a restore of many tenants, the receipt counted started restores as failed, the sign-in form erased typed text, and the next user got the receipt. After a sign-in in another tab, a page kept the former user's name. An old tenant list, an old preview of `now` and the commit list after a revert looked current.

**Cause:** Nothing tied a page, a run or a receipt to a session. Every refused poll rebuilt the sign-in form.

**Fix:** A page sends `Bilberry-Session-Id`, an HMAC of its session's token, and the node refuses the request if the cookie has another token. The end of a session is announced once. It stops a run, whose receipt separates unknown outcomes from failures. Receipts record their user, and another user's sign-in removes them.

The tenant list has its time and a Refresh button, and the preview says when later commits exist. Neither refreshes by itself, because a row or the previewed txid would change under the pointer. The commit list reloads after the page's own change.

**Cost:** A visible page checks its session every 5 s, which needs no store request or peer call.

**Test:** `TestBulkRestoreStopsWithItsSessionAndOnlyItsUserGetsTheReceipt`, and checks in the tests of x1, x4 and x14, in `test/console`.
