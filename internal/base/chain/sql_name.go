package chain

import "strings"

// FoldName returns the form in which SQLite compares names: only ASCII letters have a case.
func FoldName(name string) string {
	return strings.Map(func(character rune) rune {
		if character >= 'A' && character <= 'Z' {
			return character + 'a' - 'A'
		}
		return character
	}, name)
}
