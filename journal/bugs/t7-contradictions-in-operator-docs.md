# t7. Contradictions in the operator's documents

**Found by:** reading.

**Symptom, cause and fix:** Each pair of statements was written separately. One statement now holds, and the code's behaviour is unchanged.

| Subject | Contradiction | Now |
|-|-|-|
| `database.sqlite` | The runbook said to import it, and the format page never to copy it. | The format page says when it is one whole state: its node has stopped, and it has no journal or sparse file. The runbook links there. |
| Store outages | Reads continue (P6), but a sparse tenant's can fail (P11). | P6, the README and the runbook name P11's existing limit. |
| `node remove` | The runbook and a health problem omitted `--force`, without which the command fails. | They have it. |
| "Seconds at any size" | A restore of 60 GB took 138 s. | The README says it of queries and forks. |
| Listing order | Byte order was promised, but SeaweedFS sorts by path element. | The API reference gives both orders. |

**Test:** None. Only text changed.
