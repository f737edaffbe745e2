# A damaged pack after an accepted loss

Simulation seeds 10633 and 18183 erased every disk and flipped a byte near the end of an unindexed pack. The seal could
not read its directory, so no piece referred to it, and the collector deleted it although its data blocks were the last
copy of a transaction. Had it been the last pack, the seal would have overwritten it as a torn upload.

The collector now reads the packs of an epoch with a loss before it deletes them, and keeps those without an intact
directory. The seal with a loss takes the slot after them. This needs no new stored field. Keeping every pack from the
first lost slot on would have needed no reads, but would have kept intact data of purged tenants.
