package main

import (
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/store/catalog"
)

// placeholdersPattern captures the positional arguments of a usage line: NAME, [OPTIONAL] and REPEATED...
var placeholdersPattern = regexp.MustCompile(`^\S+([A-Z_.\[\] ]*)`)

func listPlaceholders(command *cobra.Command) []string {
	return strings.Fields(placeholdersPattern.FindStringSubmatch(command.Use)[1])
}

// checkArgumentCount requires the arguments that the command's usage line names.
func checkArgumentCount(command *cobra.Command, arguments []string) error {
	switch placeholders := listPlaceholders(command); {
	case len(arguments) < len(placeholders) && !strings.HasPrefix(placeholders[len(arguments)], "["):
		return newUsageError("missing argument %s", placeholders[len(arguments)])
	case len(arguments) > len(placeholders) && !strings.HasSuffix(command.Use, "..."):
		return newUsageError("unexpected argument %.40q", arguments[len(placeholders)])
	}
	return nil
}

// validateNames checks tenant names and node ids before they become part of a
// URL, in which "", "." and ".." would select another route.
func validateNames(command *cobra.Command, arguments []string) error {
	for index, placeholder := range listPlaceholders(command)[:len(arguments)] {
		switch err := catalog.ValidateName(arguments[index]); {
		case err == nil:
		case placeholder == "NODE": // Every node id is also a valid name.
			return newUsageError("node id %.140q is invalid; `bilberry node list` shows the ids", arguments[index])
		case placeholder == "TENANT" || strings.HasSuffix(placeholder, "NAME"):
			return err
		}
	}
	return nil
}

// rejectEmptyFlags keeps an unset shell variable from selecting the default cluster, store or token.
func rejectEmptyFlags(command *cobra.Command) error {
	for _, name := range []string{"url", "store", "token-file", "config", "cluster"} {
		if command.Flags().Changed(name) && command.Flag(name).Value.String() == "" {
			return newUsageError("--%s is empty; give it a value or omit it", name)
		}
	}
	return nil
}
