# Review of imports, configuration, SQL replies and store errors

I read the change, then tried 40 unusual database files (each also as a dump), a file with each page zeroed in turn,
and pragma sequences on a one-node dev cluster. Each fault below has a test that failed before its fix.

| Fault | Fix |
|-|-|
| A rebuild cascaded if it sent no `PRAGMA foreign_keys=OFF`, or if the pragma's stream also wrote | Refuse a cascading drop while a table such as `new_NAME` exists |
| `bilberry sql` and its prompt printed OK for that pragma, and then closed the stream | `close` fails, and the command reports it |
| The unused pragma's error replaced the real error of the same script or batch | The real error stays |
| `.dump` of a file with a damaged schema page ends with `COMMIT`, and loaded without any row | Its error comment is refused. The importer's author found this too; `bilberry sql` now shares the check. |
| A trigger with an application's table-valued function imported, and then failed each insert | Refused by name |
| YAML dropped `&word` and `! ` from the start of a secret | Refused |
| An empty `BILBERRY_URL` or `BILBERRY_STORE_URL`, or `--url /`, selected the dev cluster | Refused |
| A 404 for the bucket, or from a proxy, made `Head` report a missing object | A GET confirms it |

## Recognising a rebuild

Remembering every stream that turned foreign keys off would refuse the teardown of any test suite that has just loaded a
dump, and the memory does not survive a move. Comparing row counts or columns matches unrelated small tables. The name
needs no state, and migration tools all derive it from the table's. A copy with an unrelated name is still guarded only
after an unused pragma.

I first made `PRAGMA foreign_keys=OFF; PRAGMA foreign_keys` count as unused. An existing test showed that this refuses a
client that only checks the setting, so I reverted it.

## Left as it is

- The 5-minute guard crosses streams, but it only causes an error with a remedy, and read-only sessions do not set it.
- `data_version` is defined only within a connection, and using it ties the connection to the stream. `module_list`
  shows which built-in modules a connection has loaded, and no data.
- The conformance suite passed 3 times on SeaweedFS with 32 racing writers instead of 16. That does not explain the
  empty reads of the earlier trial.
- The last of two equal keys in `cluster.json` wins. Only `check` and `bench` read a handwritten one.
- A check of 400 `OR` terms imports. A view that sums 900 terms is refused, although stock SQLite accepts it.
