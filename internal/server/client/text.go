package client

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"bilberry.dev/bilberry/internal/base/failure"
)

// ValidateText refuses text that is not UTF-8, which JSON encoding would change to U+FFFD.
func ValidateText(text string) error {
	for offset, character := range text {
		if character == utf8.RuneError && !strings.HasPrefix(text[offset:], string(utf8.RuneError)) {
			return failure.Errorf(failure.InvalidRequest, "byte %#x at offset %d (line %d) is not valid UTF-8",
				text[offset], offset, 1+strings.Count(text[:offset], "\n"))
		}
	}
	return nil
}

func validateStatements(statements []Statement) error {
	for index, statement := range statements {
		if err := ValidateText(statement.SQL); err != nil {
			return fmt.Errorf("statement %d: %w", index+1, err)
		}
		for argumentIndex, argument := range statement.Arguments {
			text, _ := argument.(string)
			if err := ValidateText(text); err != nil {
				return fmt.Errorf("statement %d, argument %d: %w", index+1, argumentIndex+1, err)
			}
		}
	}
	return nil
}
