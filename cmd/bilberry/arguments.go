package main

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/literal"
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

// acceptsIDAnnotation marks a command whose only name, TENANT, may have the form id:ID.
const acceptsIDAnnotation = "accepts-id"

// validateNames checks tenant names and node ids before they become part of a
// URL, in which "", "." and ".." would select another route.
func validateNames(command *cobra.Command, arguments []string) error {
	for index, placeholder := range listPlaceholders(command)[:len(arguments)] {
		switch err := catalog.ValidateName(arguments[index]); {
		case err == nil:
		case placeholder == "TENANT" && command.Annotations[acceptsIDAnnotation] != "" && strings.HasPrefix(arguments[index], "id:"):
			return markUsageError(new(chain.TenantID).UnmarshalText([]byte(strings.TrimPrefix(arguments[index], "id:"))))
		case placeholder == "NODE": // Every node id is also a valid name.
			return newUsageError("node id %.140q is invalid; `bilberry node list` shows the ids", arguments[index])
		case placeholder == "TENANT" || strings.HasSuffix(placeholder, "NAME"):
			return err
		}
	}
	return nil
}

// pathFlagPattern matches the names of the flags whose value is a local path.
var pathFlagPattern = regexp.MustCompile(`^(config|cluster|output|binary|fault-log|journal|names|dir|.*-dir|directory|.*-directory|.*-file)$`)

// checkLocationFlags refuses a path that a shell has not expanded. It also refuses an empty path or URL, so that an
// unset shell variable does not select the default cluster, store, token or directory.
func checkLocationFlags(command *cobra.Command) error {
	var problems []error
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		value, isPath := flag.Value.String(), pathFlagPattern.MatchString(flag.Name)
		switch {
		case value == "" && flag.Changed && flag.Name == "output":
			problems = append(problems, errors.New("--output must name a file"))
		case value == "" && flag.Changed && (isPath || flag.Name == "url" || flag.Name == "store"):
			problems = append(problems, fmt.Errorf("--%s is empty; give it a value or omit it", flag.Name))
		case value != "" && isPath:
			if err := literal.CheckPath(value); err != nil {
				problems = append(problems, fmt.Errorf("--%s %w", flag.Name, err))
			}
		}
	})
	return markUsageError(errors.Join(problems...))
}
