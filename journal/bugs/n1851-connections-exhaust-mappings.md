# n1851. SQLite connections exhausted the memory mappings

**Found by:** an independent tester.

**Symptom:** On a machine with 125 GB, one tenant opened 20,000 streams with a pragma on five past points. The node exited with a fatal error of the Go runtime (P12).

**Cause:** Only memory bounded the connections. Since [n1651](n1651-multi-row-insert-overflows-stack.md) each has four mappings instead of two, so about 16,400 reach the default `vm.max_map_count`.

**Fix:** Mappings are a resource of the node. Connections in use reserve from 5/8 of the limit, in shares, and idle ones are closed beyond 1/4. Cost: two more acquisitions of a node-wide mutex for each borrowed connection. At the default limit a node has at most 10,238 connections in use, a tenant half of them, and 4,095 idle ones.

**Test:** `mappings_test.go` in `internal/sqlite/engine`.
