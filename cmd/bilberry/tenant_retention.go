package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/timestamp"
	"bilberry.dev/bilberry/internal/server/client"
)

func newTenantSetRetentionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:         "set-retention TENANT DURATION",
		Short:       "Set how long a tenant's transactions stay restorable",
		Long:        "Set how long a tenant's transactions stay restorable. TENANT may be id:ID, for a deleted tenant whose name was reused.",
		Example:     "  bilberry tenant set-retention shop 90d\n  bilberry tenant set-retention shop 7d --force",
		Annotations: map[string]string{acceptsIDAnnotation: "true"},
		Args:        checkArgumentCount,
	}
	force := command.Flags().Bool("force", false, "confirm a shorter retention")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		name := arguments[0]
		period, err := timestamp.ParseRetention(arguments[1])
		if err != nil {
			return commandOutput{}, newUsageError("DURATION is %q, %w", arguments[1], err)
		}
		status, err := cluster.GetStatusIncludingDeleted(ctx, name)
		if err != nil {
			return commandOutput{}, err
		}
		// An unknown retention does not parse, and is longer than any other.
		if current, err := time.ParseDuration(status.Settings.Retention); (err != nil || period < current) && !*force {
			return commandOutput{}, newUsageError("history of %s that is older than %s would be deleted; pass --force to confirm", name, period)
		}
		status, err = cluster.UpdateSettings(ctx, name, adminapi.TenantSettings{Retention: period.String()})
		return newOutput(status, "%s keeps its history for %s.\n", status.Name, status.Settings.Retention), err
	})
}
