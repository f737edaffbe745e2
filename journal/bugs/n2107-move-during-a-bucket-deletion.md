# n2107. A tenant that moves while its bucket is emptied is not rebuilt

**Found by:** an independent tester, with moves under load.

**Symptom:** The manifest was deleted after a move had committed it, and before the target had read it. Although no node failed, the tenant had neither an owner nor a backup (O15, C7). Its files were kept.

**Cause:** The source had unloaded the tenant. The target used the manifest that the source had sent only if the store failed, not if it lacked the object.

**Fix:** Open.
