# Double-quoted strings as a tenant's setting

**Problem.** SQLite can take an unknown name in double quotes for a string. A generated migration so filled a new column with its own name ([u1](bugs/u1-unknown-column-becomes-text.md)). Imported schemas and existing programs depend on the feature.

| Option | Verdict |
|-|-|
| Off for everyone | Breaks existing views and queries |
| A mark in the database file | A change would be a commit, and an in-place restore would undo it |
| A boolean in the manifest | After a change to false, the views of earlier points fail |
| The txid of the change in the manifest | Chosen: the live database and later points refuse, earlier points accept |

The field is absent for existing tenants. Before format 5 a creation leaves it out, and an explicit `false` gives `conflict`, because the next owner could be a release that cannot rewrite it. A fork takes its source's current value, whatever its point.

**Cost.** Each statement loads the manifest pointer and compares a flag. Without tests, 200 lines were added and 36 removed.
