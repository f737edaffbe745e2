package engine

import (
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/sqlite/roundedmath"
)

// MathVersion selects the math functions whose exact result a float cannot hold.
type MathVersion uint8

const (
	// LegacyMath is what the SQLite binding takes from package math. Its last digits depend on the processor.
	LegacyMath MathVersion = iota
	// RoundedMath gives the correctly rounded result.
	RoundedMath
)

// The functions are indexed by MathVersion.
var (
	unaryMathFunctions = map[string][2]func(float64) float64{
		"exp": {math.Exp, roundedmath.Exp}, "ln": {restrictLog(math.Log), restrictLog(roundedmath.Log)},
		"log":   {restrictLog(math.Log10), restrictLog(roundedmath.Log10)},
		"log10": {restrictLog(math.Log10), restrictLog(roundedmath.Log10)},
		"log2":  {restrictLog(math.Log2), restrictLog(roundedmath.Log2)},
		"sin":   {math.Sin, roundedmath.Sin}, "cos": {math.Cos, roundedmath.Cos}, "tan": {math.Tan, roundedmath.Tan},
		"asin": {math.Asin, roundedmath.Asin}, "acos": {math.Acos, roundedmath.Acos}, "atan": {math.Atan, roundedmath.Atan},
		"sinh": {math.Sinh, roundedmath.Sinh}, "cosh": {math.Cosh, roundedmath.Cosh}, "tanh": {math.Tanh, roundedmath.Tanh},
		"asinh": {math.Asinh, roundedmath.Asinh}, "acosh": {math.Acosh, roundedmath.Acosh}, "atanh": {math.Atanh, roundedmath.Atanh},
	}
	binaryMathFunctions = map[string][2]func(x, y float64) float64{
		"pow": {math.Pow, roundedmath.Pow}, "power": {math.Pow, roundedmath.Pow}, "atan2": {math.Atan2, roundedmath.Atan2},
		"log": {func(base, x float64) float64 { return math.Log(x) / math.Log(base) }, roundedmath.LogBase},
	}
)

// restrictLog makes the logarithm of zero NaN, which SQLite turns into NULL.
func restrictLog(log func(float64) float64) func(float64) float64 {
	return func(x float64) float64 {
		if x <= 0 {
			return math.NaN()
		}
		return log(x)
	}
}

func isNumber(value sqlite3.Value) bool {
	datatype := value.NumericType()
	return datatype == sqlite3.FLOAT || datatype == sqlite3.INTEGER
}

// registerMathFunctions replaces SQLite's own, and keeps their treatment of arguments. Each call reads version.
func registerMathFunctions(sqlite *sqlite3.Conn, version *MathVersion) (err error) {
	const flags = sqlite3.DETERMINISTIC | sqlite3.INNOCUOUS
	for _, name := range slices.Sorted(maps.Keys(unaryMathFunctions)) { // PRAGMA function_list shows the order.
		functions := unaryMathFunctions[name]
		err = errors.Join(err, sqlite.CreateFunction(name, 1, flags, func(call sqlite3.Context, arguments ...sqlite3.Value) {
			if isNumber(arguments[0]) {
				call.ResultFloat(functions[*version](arguments[0].Float()))
			}
		}))
	}
	for _, name := range slices.Sorted(maps.Keys(binaryMathFunctions)) {
		functions := binaryMathFunctions[name]
		isValid := func(x, y sqlite3.Value) bool { return isNumber(x) && isNumber(y) }
		if name == "log" {
			isValid = func(base, x sqlite3.Value) bool { return isNumber(base) && base.Float() > 1 && x.Float() > 0 }
		}
		err = errors.Join(err, sqlite.CreateFunction(name, 2, flags, func(call sqlite3.Context, arguments ...sqlite3.Value) {
			if isValid(arguments[0], arguments[1]) {
				call.ResultFloat(functions[*version](arguments[0].Float(), arguments[1].Float()))
			}
		}))
	}
	return err
}

// tableNamePrefixes are the tokens after which a name before a parenthesis is that of a table or view.
var tableNamePrefixes = []string{"table", "view", "exists", "on", "references", "into", "."}

// CallsMathFunction reports whether the first statement of sql, which defines a table or index, depends on the MathVersion.
func CallsMathFunction(sql string) bool {
	var prefix, name string
	for token, rest := cutToken(skipSeparators(sql)); token != "" && token != ";"; token, rest = cutToken(rest) {
		if token == "(" && !slices.Contains(tableNamePrefixes, foldName(prefix)) {
			function := foldName(strings.Trim(name, "\"`[]"))
			if unaryMathFunctions[function][LegacyMath] != nil || binaryMathFunctions[function][LegacyMath] != nil {
				return true
			}
		}
		prefix, name = name, token
	}
	return false
}
