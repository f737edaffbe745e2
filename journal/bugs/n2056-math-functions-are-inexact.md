# n2056. Math functions are less exact than in SQLite with glibc

**Found by:** an independent tester.

**Symptom:** `CAST(pow(27, 1.0/3) AS INT)` is 2, `ceil(pow(9, 1.5))` is 28, `floor(log10(1e15))` is 14, and `exp(709.7)` is infinite. SQLite 3.54.1 with glibc gives 3, 27, 15 and a finite number (K3).

**Cause:** SQLite takes these functions from the C library, for which the binding substitutes Go's `math` package.

**Fix:** [Correctly rounded functions, with a version in each database state](../math-functions.md).

**Test:** `TestMathFunctionsAreExactWhereTheResultIsRepresentable` in `internal/sqlite/engine`, and `internal/sqlite/roundedmath`.
