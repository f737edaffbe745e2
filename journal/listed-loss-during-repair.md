# A repair removed a txid from `lost` before it restored

Seed 14684 failed with `unlisted_loss`. An owner without a database listed txids 0 to 8 as lost. The tenant moved to a node that still had its files, which started a repair at txid 8. During the upload the status listed only 0 to 7, although txid 8 did not restore yet. A repair that later fails has the same interval.

The hold now records where the listed loss ended when the repair started, and keeps that across superseded repairs. Those txids stay in `lost` until the snapshot is committed. Listing the base of every repair was rejected: each ordinary repair would report a loss that does not occur. An older node drops the field, which only restores the former listing.

No rule of the simulation changed.
