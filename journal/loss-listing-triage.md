# A repair without a source hid a lost txid

Seeds 21512 and 36511 failed with `unlisted_loss`. In both, the backup and a page of the local database were damaged. The owner started a repair, met the page during the upload, and removed the view. A `verify` then interrupted the job before it recorded that no repair was possible.

From then on the owner answered "open the view" with the backup's damage instead of "no such view", so the snapshot job retried up to five times with backoff. Meanwhile the status left the repair's base out of `lost`, and each `verify` failed on the live database before it reached the repair. A crash with the loss of the disk during a repair has the same effect, and is the regression test.

- A view that is absent, or whose files are damaged, now counts as lost at once. Other errors are still retried, since the view may be the last copy. Counting every damage error as a lost view was rejected for that reason.
- `verify` of an unprotected tenant reports the damage that keeps the database from opening, and goes on to complete or cancel the repair.

No rule of the simulation changed.
