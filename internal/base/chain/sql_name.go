package chain

// FoldName returns the form in which SQLite compares names: only ASCII letters have a case.
func FoldName(name string) string {
	// strings.Map would make names equal that differ only in bytes that are not UTF-8.
	folded := []byte(name)
	for index, character := range folded {
		if character >= 'A' && character <= 'Z' {
			folded[index] += 'a' - 'A'
		}
	}
	return string(folded)
}
