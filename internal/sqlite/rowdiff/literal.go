package rowdiff

import (
	"bytes"
	"encoding/hex"
	"math"
	"math/big"
	"strconv"
	"strings"
	"unicode"

	"bilberry.dev/bilberry/internal/format/btree"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// formatLiteral returns an SQL expression that has exactly value in a database with encoding.
func formatLiteral(value engine.Value, encoding btree.Encoding) string {
	// SQL cannot contain a NUL, shells drop a carriage return, and SQLite replaces what is not a character.
	needsCast := func(character rune) bool {
		return unicode.IsControl(character) && character != '\n' && character != '\t' || character >= 0xfffd && character <= 0xffff
	}
	switch {
	case value.Type == engine.Null:
		return "NULL"
	case value.Type == engine.Integer:
		return strconv.FormatInt(value.Integer, 10)
	case value.Type == engine.Float:
		return formatRealLiteral(value.Float)
	case value.Type == engine.Blob:
		return "x'" + hex.EncodeToString(value.Bytes) + "'"
	case bytes.ContainsFunc(value.Bytes, needsCast):
		return "CAST(x'" + hex.EncodeToString(encoding.ConvertFromUTF8(value.Bytes)) + "' AS TEXT)"
	}
	return "'" + strings.ReplaceAll(string(value.Bytes), "'", "''") + "'"
}

// formatRealLiteral allows for the versions of SQLite whose conversion of decimals is not correctly rounded.
func formatRealLiteral(number float64) string {
	magnitude := math.Abs(number)
	switch {
	case math.IsInf(number, 1):
		return "9e999"
	case math.IsInf(number, -1):
		return "-9e999"
	case magnitude == math.Trunc(magnitude) && magnitude < 1e15:
		return formatReal(number, -1)
	case magnitude < 1e-30 || magnitude > 1e30:
		return formatBinaryProduct(number)
	}
	// The shortest decimal may be almost halfway to the next number. One of 17 digits is at most 0.45 of the way.
	shortest := formatReal(number, -1)
	distance, _, _ := big.ParseFloat(shortest, 10, 80, big.ToNearestEven)
	if offset, _ := distance.Sub(distance, big.NewFloat(number)).Float64(); math.Abs(offset) < 0.48*(magnitude-math.Nextafter(magnitude, 0)) {
		return shortest
	}
	return formatReal(number, 17)
}

// formatBinaryProduct returns an integer that is multiplied or divided by powers of two, which never rounds.
func formatBinaryProduct(number float64) string {
	const mantissaBits, maxShift = 53, 62
	fraction, exponent := math.Frexp(number)
	text, operator := "(CAST("+strconv.FormatInt(int64(math.Ldexp(fraction, mantissaBits)), 10)+" AS REAL)", " * "
	if exponent -= mantissaBits; exponent < 0 {
		exponent, operator = -exponent, " / "
	}
	for ; exponent > 0; exponent -= maxShift {
		text += operator + "(1 << " + strconv.Itoa(min(exponent, maxShift)) + ")"
	}
	return text + ")"
}
