package btree

import (
	"bytes"
	"cmp"
	"strings"
)

// Collation compares two stored texts.
type Collation func(a, b []byte) int

// FindCollation returns SQLite's own collation with name, or nil.
func FindCollation(name string, encoding Encoding) Collation {
	switch strings.ToLower(name) {
	case "binary":
		return bytes.Compare
	case "nocase":
		return func(a, b []byte) int { return compareWithoutCase(encoding.ConvertToUTF8(a), encoding.ConvertToUTF8(b)) }
	case "rtrim":
		trim := func(text []byte) []byte { return bytes.TrimRight(encoding.ConvertToUTF8(text), " ") }
		return func(a, b []byte) int { return bytes.Compare(trim(a), trim(b)) }
	}
	return nil
}

// compareWithoutCase folds only ASCII letters and, like SQLite, compares only the lengths after a common NUL.
func compareWithoutCase(a, b []byte) int {
	foldCase := func(character byte) byte {
		if character >= 'A' && character <= 'Z' {
			return character + 'a' - 'A'
		}
		return character
	}
	for index := range min(len(a), len(b)) {
		if order := cmp.Compare(foldCase(a[index]), foldCase(b[index])); order != 0 {
			return order
		} else if a[index] == 0 {
			break
		}
	}
	return cmp.Compare(len(a), len(b))
}

// CompareValues orders two values as an ascending index does.
func CompareValues(a, b Value, collation Collation) int {
	switch {
	case a.Kind == Integer && b.Kind == Real:
		return compareIntegerWithReal(a.Number, b.GetReal())
	case a.Kind == Real && b.Kind == Integer:
		return -compareIntegerWithReal(b.Number, a.GetReal())
	case a.Kind != b.Kind:
		return cmp.Compare(a.Kind, b.Kind)
	case a.Kind == Real:
		return cmp.Compare(a.GetReal(), b.GetReal())
	case a.Kind == Text:
		return collation(a.Content, b.Content)
	}
	return cmp.Or(cmp.Compare(a.Number, b.Number), bytes.Compare(a.Content, b.Content))
}

func compareIntegerWithReal(integer int64, number float64) int {
	if order := cmp.Compare(float64(integer), number); order != 0 {
		return order
	}
	// integer rounds to number, so that is integral, and is an int64 unless it is 2^63.
	if number >= 1<<63 {
		return -1
	}
	return cmp.Compare(integer, int64(number))
}
