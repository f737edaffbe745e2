# Streams that outlive their session

## Problem

Knex and the Rust client keep one Hrana stream for the life of a connection, and never open another. After 30 s of idling, a move or a restart, its baton was refused, and so was every later query. Automatic rebalancing would have made that routine.

## Options

| Option | Result |
|-|-|
| Return no baton for a stream without state | The specification says that the stream is then closed, and the Go driver discards its connection. It also loses `last_insert_rowid()`, pragmas, and the detection of a repeated request. |
| Accept any baton without a transaction | A request that a proxy repeats across a move would commit twice. |
| Accept reads always, and writes if the txid is unchanged | Safe, but the first write of every pooled connection fails after a move of a busy tenant. Kept as the fallback. |
| Record the baton in the commit | Exact even after a crash, but changes every stored format. |
| Send the unused batons along with a move | Covers no restart, and costs every move for batons that may never return. |
| The issuer decides | Chosen. The new owner asks the node that issued the baton, once, and only for a write. A clean stop saves the unused ids in a file. |

The baton carries the counters and the pragma settings, since Knex sets `foreign_keys` in every migration. It is no longer signed: its id is a random secret, and the state is nothing that the client could not set by SQL. A checksum binds it to its tenant and access level.

A stream without settings now has no session between its requests. It used to delay each move by 400 ms, keep an idle database open, and count against the limit of 4,096 streams.

## What remains

After a crash of the issuer, the first write of a stream on a tenant that has other commits gets `outcome_unknown`. That is the statement's result and not an HTTP error, because the JavaScript driver closes a stream after any HTTP error.

A write that the fallback accepted is not known to its issuer. It could run twice if it were repeated after the issuer had returned and the tenant had changed owner again.

## Rules in detail

A request that is delivered twice does not write twice. If a former owner has crashed or is unreachable, a stream's
first write may therefore fail with `outcome_unknown` (known issue s41). The stream stays usable.
That can also happen once a node holds 65,536 unclosed streams, first to a tenant with over 1,024 of them, else to the oldest stream.

A stream uses a connection while it runs a statement or a transaction. It keeps that connection, and its memory, while the
temporary database has content. A stream that sets a pragma such as `cache_size` also has its own
connection, which the node may close between statements to free memory; the setting stays. In both cases the next stream
pays for a new connection, so avoid them on hot paths.
