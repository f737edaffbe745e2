# n2056. Math functions are less exact than in SQLite with glibc

**Found by:** an independent tester.

**Symptom:** `CAST(pow(27, 1.0/3) AS INT)` is 2, `ceil(pow(9, 1.5))` is 28, `floor(log10(1e15))` is 14, and `exp(709.7)` is infinite. SQLite 3.54.1 with glibc gives 3, 27, 15 and a finite number (K3).

**Cause:** SQLite takes these functions from the C library, for which the binding substitutes Go's `math` package.

**Fix:** Open. No replacement of the functions was built, because existing indexes hold their present values. An export with an index on `pow(x, 1.5)` shows what a change would do: SQLite with glibc finds no row for `pow(x, 1.5) = pow(9, 1.5)`, although one has `x = 9`. Every past point would behave so, and cannot be reindexed. A fix needs a version of the functions for each database state.

**Test:** `TestMathFunctionsAreExactWhereTheResultIsRepresentable` in `internal/sqlite/engine` is expected to fail.
