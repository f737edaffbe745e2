# Store errors, start-up checks and versioned buckets

## Error classification

The client had its own list of retryable responses. A trial showed that one `ExpiredToken`, `ThrottlingException` or `RequestTimeTooSkewed` ended a restore.

| Option | Result |
|-|-|
| Turn on the SDK's retryer | Not built. Its attempts would be invisible to hedging, the retry budget and the unreadable-object evidence. |
| Use only the SDK's classifiers | Its lists lack 408, 409 (S3's conflict between conditional writes), 507, checksum failures, a truncated body and expired tokens. It gives up on a host name that does not resolve, which is how a stopped container looks. |
| The SDK's classifiers, plus what they leave to the caller | Chosen. The test iterates over the SDK's exported code tables, so it follows an SDK upgrade. |

A certificate error is the one failure that the SDK retries and we do not.

I expected to need a signer with a clock offset. The SDK already records the offset from each `Date` header, even with its retryer off; only the retry was missing. It cannot see skew on HEAD, whose response has no error code, so a middleware compares the signing time with `Date` itself. A synctest bubble, whose clock starts in 2000, tests this against real servers.

Invalidating the SDK's credential cache would not have been enough: a credentials file is read once, so a rotated one is never seen. The whole chain is resolved again, at most once a second.

Reading that code showed a further misread. An error of the credential service carries its own HTTP status, and a 404 there made `Head` report an absent object. That cause is no longer wrapped.

Throttling codes and outdated signatures no longer count towards the verdict that one object is unreadable. 503 `SlowDown` still does: real throttling fails the control request on the adjacent key, and a key that alone fails that way for ever has to be repaired.

## Listings

The start-up check writes eight keys and lists them with and without `StartAfter`, beside the check of conditions. It refuses only on positive evidence, because listings may be stale; a store whose listings lag by more than 0.4 s is therefore not checked.

Checking the order in every listing was rejected. SeaweedFS sorts by path element, and Bilberry needs only that a listing resumes in the store's own order. The conformance suite tests that with names that are prefixes of each other.

## SeaweedFS

The first run failed: a probe object reappeared after its deletion. I suspected its lock manager. The cause was that a new server blocks writes for about 15 s while it creates volumes, so a duplicate of the stalled create-only PUT landed after the deletion. A warm-up write did not help, because the first write succeeds and the second is the one that waits. `.ci/with-store` sends two.

Six rounds of 16 racing writers take 12 s there and under 1 s on MinIO. An earlier trial with 32 writers saw winners read back empty; 20 runs of the 16-writer test did not.

## Versions

Measured for 120 s on versioned MinIO: one node, four tenants, `compaction_interval` 20 s, `gc_grace` 5 s.

| | Idle | Busy |
|-|-|-|
| Versions of each stream index copy | 1 | 24 (1.9 kB each) |
| Versions of each manifest copy, four tenants together | 0 | 34 |
| Packs written | 24 (1.8 kB in all) | 479 (274 MB) |
| Delete markers | 20 | 476 |

Deleted packs outweigh the overwritten index by three orders of magnitude, so writing the index less often, or under new keys, would not bound the bucket. Deleting by version id would, but it needs `s3:DeleteObjectVersion`, which removes the protection that versioning is turned on for. So `doctor` checks the lifecycle rules.

An age limit of one day still leaves 17,280 versions of an index key, and an earlier trial saw MinIO's PUT slow from 8 to 47 ms at 2,520. MinIO therefore also needs a count limit, in a rule of its own: in one rule a version must exceed both. With the documented rules and the fastest scanner setting, 60 versions fell to 11 within the test's 6 s. The age limit and the removal of delete markers need a day and were not observed.

`doctor` detects versioning by the version id of its probe, so it notices a versioned bucket under the earlier policy too.

## Rules in detail

A URL that could select another store than the intended one is refused: one with credentials, `#`, a second or missing `?`, `&amp;`, a placeholder such as `${NAME}`, an unknown or repeated parameter, `//` or `..` in the prefix, or an endpoint that ends with the bucket's name. Percent escapes are decoded, so `team%231` is the prefix `team#1`, and `%24%7BX%7D` is `${X}`.

`bilberry doctor` fails if a versioned or suspended bucket lacks these limits or its rules are unreadable. On any bucket whose rules it can read, it fails if one expires or archives current objects, or moves them to a class that bills retrievals. Intelligent-Tiering without its archive tiers is safe. A default Object Lock retention keeps versions that no rule can remove; `doctor` fails on it if it has `s3:GetObjectRetention`.

With `aws:kms` on S3, set `BucketKeyEnabled` in the bucket's default encryption. Otherwise each read and write is also a billed KMS request, which counts against the account's KMS quota. `bilberry doctor` fails without it, unless the bucket uses DSSE-KMS. It also fails on `store_encryption: aws:kms` without `store_kms_key_id`, which selects the key `aws/s3` and not the bucket's.
