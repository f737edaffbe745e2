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

The pragma is the client's own statement that keys are off. It is shared until any `ON`, a commit with keys off, or 5 minutes, and only lifts this refusal. If it is lost, as in a move, the drop is refused. The cost: in that period another client's `DROP TABLE` also runs as with keys off, which it always did before.

## `ON` inside a transaction

It takes effect when the transaction ends. Ignoring it, as SQLite does, would leave keys off for good after `BEGIN; OFF; ...; ON; COMMIT`, since `OFF` works at once here.

**Cost.** A `DROP TABLE` lists the foreign keys, and joins each child until its first match. Other statements test two flags. Without tests, 116 lines were added and 15 removed.
