# v56, v57. Two refusals that stay (open)

**Found by.** Independent testers.

**v56.** `drizzle-kit push` drops a parent before its child, each in a commit of its own, and the first is refused. Allowing it commits orphans. Running the foreign-key actions, as SQLite does, deletes the child rows of a rebuild whose `PRAGMA foreign_keys=OFF` was on another session or was lost in a move. Nothing at the drop tells the two apart, so the refusal, which loses nothing, stays. `TestPushDropsAParentBeforeItsChild` is expected to fail.

**v57.** Once 64 tenants each leave 1,024 sessions unclosed on a node, the oldest baton of any tenant is evicted, and its next write gives `outcome_unknown`. The proof that a baton is unused takes memory for each session, so a fix only moves the limit unless the proof is in the log, as s41 also needs. No fix was built. `TestUnclosedStreamsOfManyTenantsDoNotFailAnIdleStreamsWrite` is expected to fail.
