package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/adminapi"
	"bilberry.dev/bilberry/internal/client"
)

func newTenantCommand() *cobra.Command {
	return newGroupCommand("tenant", "Create, inspect, fork and restore tenants",
		newTenantCreateCommand(), newTenantImportCommand(), newTenantExportCommand(), newTenantDeleteCommand(),
		newTenantListCommand(), newTenantStatusCommand(), newTenantChainCommand(),
		newTenantForkCommand(), newTenantRestoreCommand(), newTenantMoveCommand(),
		newTenantJobCommand("sync", "Wait until all commits so far are in the store", (*client.Client).SyncTenant),
		newTenantJobCommand("snapshot", "Start a new generation and upload its snapshot", (*client.Client).SnapshotTenant),
		newTenantJobCommand("compact", "Compact everything published to the top level", (*client.Client).CompactTenant))
}

func newTenantCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create NAME",
		Short:   "Create an empty database",
		Example: "  bilberry tenant create shop\n  bilberry tenant create media --page-size 16384 --auto-vacuum incremental",
		Args:    cobra.ExactArgs(1),
	}
	modes := []string{"none", "full", "incremental"}
	pageSize := command.Flags().Int("page-size", 4096, "page size in bytes, a power of two from 512 to 65536")
	mode := command.Flags().String("auto-vacuum", "none", "none, full or incremental")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		if !slices.Contains(modes, *mode) {
			return commandOutput{}, newUsageError("--auto-vacuum is %q, expected none, full or incremental", *mode)
		}
		status, err := cluster.CreateTenant(ctx, arguments[0], adminapi.CreateRequest{PageSize: *pageSize, AutoVacuum: slices.Index(modes, *mode)})
		return newOutput(status, "Created %s on %s.\n", status.Name, status.Owner), err
	})
}

func newTenantDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "delete TENANT",
		Short:   "Delete a tenant; its backup stays restorable until retention ends",
		Example: "  bilberry tenant delete shop --force",
		Args:    cobra.ExactArgs(1),
	}
	force := command.Flags().Bool("force", false, "confirm the deletion")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		if !*force {
			return commandOutput{}, newUsageError("deleting %s disconnects its applications; pass --force to delete it", arguments[0])
		}
		result, err := cluster.DeleteTenant(ctx, arguments[0])
		return newOutput(result, "Deleted %s. Until retention ends or the name is reused, undo with:\n  bilberry tenant restore %[1]s --force\n", result.Name), err
	})
}

func newTenantMoveCommand() *cobra.Command {
	return bindClusterAction(&cobra.Command{
		Use:     "move TENANT NODE",
		Short:   "Move a tenant to another node",
		Example: "  bilberry tenant move shop node-2",
		Args:    cobra.ExactArgs(2),
	}, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		status, err := cluster.MoveTenant(ctx, arguments[0], arguments[1])
		return newOutput(status, "%s is on %s.\n", status.Name, status.Owner), err
	})
}

func newTenantJobCommand(name, short string, job func(*client.Client, context.Context, string) (adminapi.TenantStatus, error)) *cobra.Command {
	return bindClusterAction(&cobra.Command{
		Use:     name + " TENANT",
		Short:   short,
		Example: fmt.Sprintf("  bilberry tenant %s shop", name),
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		status, err := job(cluster, ctx, arguments[0])
		return newOutput(status, "%s is backed up through txid %d, in generation %s.\n", status.Name, status.BackupTxid, status.Generation), err
	})
}
