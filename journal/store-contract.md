# Checking what the store client assumed

A comparison of the client with S3's documents, and trials behind proxies, found places where a response was believed without evidence. No cloud store ran.

## An echoed checksum (c2)

Behind a proxy that copied `x-amz-checksum-crc32c` from the request to the response, one flipped bit gave a successful `sync` and a failed restore. Payloads are unsigned, so nothing else covered the body.

| Option | Cost | Result |
|-|-|-|
| Read every upload back | Twice the requests and transfer, and a round trip more of lag | Rejected for stores that validate |
| Sign the payload | A SHA-256 pass, and the same question: does the store check it? | Rejected |
| Probe inside the first `Put` | No caller can forget it, but any write may gain a request, which every test that counts or fails requests sees | Rejected |
| Probe in `CheckRequirements`, beside the probe of conditions | One refused PUT for each endpoint at a start, in parallel with the others | Chosen |

Only a refusal with a checksum error code counts. Any other outcome selects read-back, which is slower but never wrong. The probe is a method of `Store`, so a wrapper cannot hide it. A store that stops validating while a node runs is not noticed, like one that stops honouring conditions.

A restarting node publishes its log while the probe runs, and at first trusted the echo meanwhile. With the probe delayed by 1.5 s and one flipped bit, a tester got a successful `sync` and a failed restore again. A node now reads uploads back until its probe has passed, which costs one GET for each upload in that period. Waiting for the probe would have delayed every restart.

### A report without a test

A later report said that one `sync` had confirmed a txid whose snapshot was corrupt. Each way to that result was tried:

| Way | Result |
|-|-|
| A node behind a proxy that echoes blindly and flips a bit of a snapshot | Read back and replaced. With the probe's result ignored, the same test gives the reported symptom. |
| The small probe passes, but a large body is not validated | Not on the tested stores. With a wrong checksum and six sizes from 30 B to 20 MiB, MinIO refused and stored none. SeaweedFS 4.18 accepted all and echoed none, so it is read back. |
| A writer that never probes | **Confirmed a corrupted upload.** A client trusted the echo unless its caller said otherwise, and `cluster retire`, `store add-url` and the source of `store promote` did not. They write only the cluster record. A client now reads back until its own probe has passed. |
| A promotion ends between a corrupted upload and its read-back, and is repeated | **Moved the cluster onto a corrupt snapshot** ([p41](bugs/p41-promotion-trusts-an-unconfirmed-upload.md)). |
| A create-only upload is corrupted, and its read-back reports a failed condition | No caller takes that for its own content. Packs, registers and the mirror read and replace it. A marker counts by its existence. |
| The object changes after a valid confirmation, or the store validates the probe but not that key | `sync` succeeds, as it must without reading every snapshot. The two are the same to a node, and the audit's business. |

## A 200 that is no listing (c3)

The SDK decodes an empty body or an HTML page as a listing without keys. S3 always sends `IsTruncated`, so a response without it is retried like a damaged body, and ends as `unavailable`. MinIO and SeaweedFS send it.

## An unanswered credential refresh (c7)

The SDK runs one refresh for all callers and never cancels it. A timeout on the HTTP client does not reach the container provider, which builds its own. A middleware in the shared configuration reaches STS, SSO, the container provider and EC2's; the S3 client drops it. The timeout is 5 s, so a second refresh fits in a call's 15 s.

## Smaller differences (c8)

- `SlowDown` never counts against an object if `Server` is `AmazonS3`. Other stores send it for damaged objects, so their control rounds stay.
- PUT names its checksum algorithm, which S3 requires under Object Lock.
- `doctor` reports Object Lock, classes that bill retrievals and the managed KMS key, and accepts DSSE-KMS. The managed key is not refused at a node's start, since such clusters work.
- The emulator now sends 409, fails single keys of a batch deletion, counts each deleted key against the rate limit, and refuses requests signed over 15 minutes from its clock. Its default of one rate limit for each directory stays: S3 splits prefixes under load, and `--partition-depth 1` models a new bucket.
