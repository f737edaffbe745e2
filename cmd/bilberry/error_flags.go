package main

import (
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

// requestFlagsAnnotation marks a command that has a flag for each field of its API request.
const requestFlagsAnnotation = "request_flags"

// fieldPattern matches a quoted string, which is a user's text, or a word that may name a field.
// A field without an underscore is also an ordinary word, and so counts only after "set".
var fieldPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|(^|[ (])(?:set ([a-z_]+)|([a-z]+(?:_[a-z]+)+))\b`)

// formatError returns the message of err, with the flags of command in place of the fields of its API request.
func formatError(command *cobra.Command, err error) string {
	if _, found := command.Annotations[requestFlagsAnnotation]; !found {
		return err.Error()
	}
	return fieldPattern.ReplaceAllStringFunc(err.Error(), func(match string) string {
		groups := fieldPattern.FindStringSubmatch(match)
		prefix, name := groups[1], strings.ReplaceAll(groups[2]+groups[3], "_", "-")
		if !hasRequestFlag(command, name) {
			return match
		}
		if groups[2] != "" {
			prefix += "pass "
		}
		return prefix + "--" + name
	})
}

// hasRequestFlag includes the annotated siblings of command, which its errors may recommend.
func hasRequestFlag(command *cobra.Command, name string) bool {
	return slices.ContainsFunc(command.Parent().Commands(), func(sibling *cobra.Command) bool {
		_, isAnnotated := sibling.Annotations[requestFlagsAnnotation]
		return isAnnotated && sibling.Flag(name) != nil
	})
}
