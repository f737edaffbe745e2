# Paths, URLs and secrets: refuse, do not expand

## Problem

With `admin_token: ${PROD_ADMIN_TOKEN}` a node started and accepted that text as the admin token. With `s3://bucket/team#1?endpoint=…` the fragment swallowed the endpoint, and backups went to the default one. Both were reproduced on loopback. They have one cause: the text was valid under another reading than its author's.

## Options

| Option | Outcome |
|-|-|
| Expand `${NAME}` and `~` | Rejected. A node that ran with a literal `~/data` would start on an empty directory after the upgrade, and a password with `$` would change. It also covers one template syntax of many. `BILBERRY_<KEY>` already reads the environment. |
| Warn | Rejected: the node still serves with a public token. |
| Refuse | Chosen. Package `literal` holds the patterns for the file, variables, flags and `cluster.json`. |

A refusal must leave a way to reach existing data. So the existing part of a path may have any name, a store prefix can be percent-escaped, and a token key after the first is checked only for being guessable.

Secrets have narrower patterns than paths, because generated passwords contain punctuation. 30,000 seeded hexadecimal and base64 secrets are all accepted.

## The signing key

HS256 needs 32 bytes; 16 were accepted. Refusing every short key would invalidate its tokens. Deriving a longer key adds no entropy, and nodes of the earlier release could not verify the result. Signing with the first key that is long enough would break the first step of a rotation, in which other nodes lack that key. So only the first key needs 32 bytes, and the documented rotation is the upgrade step.

## Timestamps

`CET` or `EST` is exact when `date` prints it, but people also type it in summer, an hour off. Abbreviations are therefore accepted only in the format of `date`, with a matching weekday. `PST` looks unambiguous, but the time zone database also uses it for Manila. A test formats times in 36 zones and requires the exact instant or a refusal. Ten digits may also be `YYYYMMDDHH`; as Unix seconds those are in 2034, so a Unix time more than a day ahead is refused.

## Found on the way

- The YAML library quotes an unknown anchor's name, which printed a secret that starts with `*`.
- It drops an unknown tag, so `!secret name` made `name` the secret.
- `s3://bucket/p&endpoint=…`, without `?`, was a valid prefix on the default endpoint.
- 52 mechanical variants of two sample files (encodings, line endings, pasted characters) gave no silent misread after the change. Two kinds were refused without their cause, Markdown fences and no-break spaces; the message now names them.

## Rules in detail

| Refused | Write instead |
|-|-|
| `${NAME}`, `$NAME`, `$(command)`, `{{ name }}`, `<name>`, a YAML tag such as `!secret` | The value itself. A password may still contain `$`, and an existing directory may have any name. |
| A path that starts with `~` | An absolute path |
| A relative path in the file, unless the file is in the working directory or the path exists only there | An absolute path |
| As a secret: example text such as `REPLACE`, a path, or a reference such as `vault:…` | The secret itself, or its path in `BILBERRY_<KEY>_FILE` |
| Quotation marks that are part of the value, line breaks, invisible characters | The value without them. White space around a single value is removed. |
| An unquoted value that continues on the next line, or a path, URL or secret that starts with `&word ` or is followed by ` #text` | One line, in quotes; or `# text` for a comment |
| A URL with credentials, a fragment or an invalid port | See also the store URL |

A secret or id that looks like a number, a date or `true` is read as the text that was typed.
