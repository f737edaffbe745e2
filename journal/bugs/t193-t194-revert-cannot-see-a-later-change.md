# t193, t194. A revert missed a later change

**Found by:** the builder (t193) and an independent tester (t194).

**t193:** A later write of the value that the mistake had set changes no byte, so no record named its row, and the revert overwrote it. A commit's summary now [lists such rows](../revert.md#writes-that-change-nothing), and they are conflicts. A transaction that changes no page still takes no txid: its rows stay in the owner's memory until the next commit, and a restart or move before that forgets them.

**t194:** The scan of later commits followed only the reverted rows. If their parent was deleted and its id reused, they returned under the new parent. The scan now [follows the parents' keys](../revert.md#parents) too.

**Tests:** `internal/sqlite/undo/hidden_writes_test.go`, and `TestRevertKeepsAWriteThatTookNoTxid` in `test/lifecycle`.
