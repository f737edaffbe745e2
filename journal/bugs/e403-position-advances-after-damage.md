# e403. The position advances after the owner has named a damaged object

This file also explains the fix of e404, e408 and e413.

**Found by:** an independent tester.

**Symptom:** A download failed with `object_missing`. For as long as the throttled scrub took, `sync` confirmed new commits that did not restore, and `protected` stayed true.

**Cause:** A report of damage was only a request for a scrub. It named no object, lived in memory, and reached no other tenant.

**Fix:** Every read that meets damage passes its keys to `repair.Tracker`, which holds the position in the same call. A job outside the background budget then reads just those objects. It dismisses the report if they are intact or no longer referenced. Otherwise it stores the keys, the position and the affected txids as the manifest's `pending_damage`, which makes a scrub due until one has resolved them. Audits, sample restores, failed jobs and the scrub's own findings take the same path. `repair.Forwarder` sends the keys to the ancestor that owns them, and after 2 s to the shared forks whose base is affected. A fork with such a key restores its whole base.

Costs:

- `sync` waits, and the tenant is unprotected, from the report on. Before, that began when the scrub had read the latest chain.
- A repair takes up to three more manifest writes.
- A shared fork that meets an ancestor's damage reads its whole base once, and stops sharing if that fails.
- `pending_damage` and the peer call with keys need format 3. Until then the hold is in memory only, and an ancestor is only asked for a scrub.
- A crash between the failed read and the manifest write, which is a few store requests later, still forgets the report.

The two jobs took an idle tenant above its limit of 8 KiB, so the planner no longer keeps a table of jobs for each tenant.

**Test:** `internal/backup/pending_damage_test.go`, and `test/lifecycle/damage_report_test.go` for forks.
