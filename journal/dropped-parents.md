# Dropping a parent table

**Problem.** With foreign keys on, `DROP TABLE` ran no action and committed orphans ([k4](bugs/k4-dropped-parent-leaves-orphans.md)). That was the price of keeping child rows through [table rebuilds](sql-retries-and-migrations.md). And `PRAGMA foreign_keys=ON` took effect inside a transaction, where SQLite ignores it ([r91](bugs/r91-pragma-in-migration-deletes-children.md)).

## In a transaction

The commit already compared the orphans before and after a rebuild, and skipped a key whose parent no longer existed. Removing that exception covers every order of renames and drops.

Running `CASCADE` and `SET NULL` at that commit, as SQLite would have, was rejected. A tool that wraps each statement of a rebuild in its own transaction would lose its child rows. A refusal loses nothing, and names the remedy.

## Outside a transaction

`DROP TABLE` is a commit, so it cannot both keep the child rows and add no orphan.

| Option | Verdict |
|-|-|
| Run the actions | Deletes the children of every rebuild |
| Always refuse | `drizzle-kit push`, `prisma db push` and Go's connection pool send `PRAGMA foreign_keys=OFF` on another stream than the drop, and would fail halfway |
| Allow it if another table looks like a copy | A guess, of the kind that failed both ways before |
| Refuse, unless a `PRAGMA foreign_keys=OFF` is still unused | Chosen |

The pragma is the client's own statement that keys are off, and only lifts this refusal. If it is lost, as in a move, the drop is refused.

### The search for an exact rule

At first the pragma was shared with every token, until any `ON`, a commit with keys off, or 5 minutes. A tester recorded the requests of both tools on three dependent tables. Each statement has its own stream and its own commit: `OFF`, `CREATE new`, `INSERT`, `DROP`, `RENAME`, `ON`. Prisma rebuilds several tables under one `OFF`, and also wraps the drop of a removed model in `OFF` and `ON`.

| Option | Verdict |
|-|-|
| Hold the drop back until the rename | Acknowledges a statement that a crash would undo |
| Rename the parent to a hidden table, and reconnect its children later | Other sessions and exports see a schema that nobody wrote |
| Require a table that has every referenced key | Refuses Prisma's drop of a parent before that of its child |
| Let one `OFF` cover one drop | Refuses Prisma's second table |
| Require that the pragma's stream is closed | Go's driver closes it in a later request |
| A setting of the token or tenant | Exact, but the documented commands would fail until it is set |
| Share it only within its token, and only while its stream has run nothing but pragmas | Chosen |

That left [k4](bugs/k4-dropped-parent-leaves-orphans.md) open for streams of one token, in the wrong belief that the state between the drop and the rename must have orphans. An application with another token no longer makes a push fail halfway by sending `ON` when it connects. A database keeps one such pragma, so another token's `OFF` replaces it, which can only cause a refusal.

`drizzle-kit push` sends no pragma before it drops a removed table, so it is refused while child rows exist, even if it would drop their table next. `drizzle-kit migrate` uses one transaction and succeeds.

### Moving the children

That state needs no orphan: the replacement already has the parent rows, under another name. The drop now runs in one transaction with two renames, `new_x` to `x` and back, and the orphan check of a rebuild between them. The second rename makes the children refer to `new_x`, and the client's own rename brings them back by SQLite's ordinary rule. Nothing is kept in memory after the drop, so a crash or a move there loses nothing. The renames use `legacy_alter_table`, which leaves views and triggers as the client wrote them.

| Option | Verdict |
|-|-|
| Only require that a replacement has every key | The commit still has orphans, for good if the tool stops |
| Rename the replacement at the drop, and accept the client's rename as a no-op | A dropped table still exists, and the no-op needs a record |
| Take the table that the token created last as the replacement | `CREATE TABLE archive AS SELECT ...; DROP TABLE x` would move the children to the archive |
| Take `new_x` or `__new_x`, without the pragma | `new_users` can be an ordinary table |
| Take `new_x` or `__new_x`, after the pragma | Chosen. These are the names of SQLite's manual, Prisma and Drizzle. |

The price is the one that the table above predicted: `prisma db push` cannot remove a model while rows refer to it, since that commit would have orphans. The error names the remedy, and a test follows it.

## `ON` inside a transaction

It takes effect when the transaction ends. Ignoring it, as SQLite does, would leave keys off for good after `BEGIN; OFF; ...; ON; COMMIT`, since `OFF` works at once here.

**Cost.** A `DROP TABLE` lists the foreign keys, and joins each child until its first match. Other statements test two flags. Without tests, 116 lines were added and 15 removed.
