package main

import (
	"context"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
)

const doubleQuotedStringsFlag = "double-quoted-strings"

// addDoubleQuotedStringsFlag returns a function for the flag's value, which is nil unless the flag was given.
func addDoubleQuotedStringsFlag(command *cobra.Command) (getValue func() *bool) {
	value := command.Flags().Bool(doubleQuotedStringsFlag, false, "take an unknown name in double quotes for a string")
	return func() *bool {
		if !command.Flags().Changed(doubleQuotedStringsFlag) {
			return nil
		}
		return value
	}
}

func formatDoubleQuotedStrings(settings adminapi.TenantSettings) string {
	if isAllowed := settings.DoubleQuotedStrings; isAllowed != nil && !*isAllowed {
		return "refused"
	}
	return "accepted"
}

func newTenantSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:         "set TENANT",
		Short:       "Change a tenant's settings",
		Example:     "  bilberry tenant set shop --double-quoted-strings\n  bilberry tenant set shop --double-quoted-strings=false",
		Annotations: map[string]string{acceptsIDAnnotation: "true"},
		Args:        checkArgumentCount,
	}
	getDoubleQuotedStrings := addDoubleQuotedStringsFlag(command)
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		settings := adminapi.TenantSettings{DoubleQuotedStrings: getDoubleQuotedStrings()}
		if settings == (adminapi.TenantSettings{}) {
			return commandOutput{}, newUsageError("no setting is given, expected --%s", doubleQuotedStringsFlag)
		}
		status, err := cluster.UpdateSettings(ctx, arguments[0], settings)
		return newOutput(status, "Double-quoted strings are %s in %s.\n", formatDoubleQuotedStrings(status.Settings), status.Name), err
	})
}
