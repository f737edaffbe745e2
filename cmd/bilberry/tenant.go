package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// syncNoticeDelay exceeds the backup lag of a healthy cluster.
const syncNoticeDelay = 3 * time.Second

func newTenantCommand() *cobra.Command {
	return newGroupCommand("tenant", "Create, inspect, fork and restore tenants",
		newTenantCreateCommand(), newTenantImportCommand(), newTenantCutoverCommand(), newTenantExportCommand(), newTenantDeleteCommand(),
		newTenantPurgeCommand(),
		newTenantListCommand(), newTenantStatusCommand(), newTenantChainCommand(), newTenantLogCommand(), newTenantDiffCommand(),
		newTenantForkCommand(), newTenantForksCommand(), newTenantResetCommand(),
		newTenantMarkCommand(), newTenantMarksCommand(), newTenantUnmarkCommand(),
		newTenantRevertCommand(), newTenantRestoreTableCommand(),
		newTenantBisectCommand(), newTenantRestoreCommand(), newTenantMoveCommand(),
		newTenantSetCommand(), newTenantSetRetentionCommand(), newTenantSyncCommand(),
		newTenantJobCommand("snapshot", "Start a new generation and upload its snapshot", (*client.Client).SnapshotTenant),
		newTenantJobCommand("compact", "Compact everything published to the top level", (*client.Client).CompactTenant))
}

func newTenantCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create NAME",
		Short:   "Create an empty database",
		Example: "  bilberry tenant create shop --retention 7d --max-size 5GB --max-forks 10\n  bilberry tenant create media --page-size 16384 --auto-vacuum incremental",
		Args:    checkArgumentCount,
	}
	modes := []string{"none", "full", "incremental"}
	pageSize := command.Flags().Int("page-size", 4096, "page size in bytes, a power of two from 512 to 65536")
	mode := command.Flags().String("auto-vacuum", "none", "none, full or incremental")
	setFlagCompletions(command, "auto-vacuum", modes...)
	getSettings := addSettingFlags(command, true)
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		if !slices.Contains(modes, *mode) {
			return commandOutput{}, newUsageError("--auto-vacuum is %q, expected none, full or incremental", *mode)
		}
		settings, err := getSettings()
		if err != nil {
			return commandOutput{}, err
		}
		request := adminapi.CreateRequest{PageSize: *pageSize, AutoVacuum: slices.Index(modes, *mode), TenantSettings: settings}
		// The request omits a page size of 0, so the node would not refuse it.
		if err := engine.ValidateFileOptions(request.PageSize, request.AutoVacuum); err != nil {
			return commandOutput{}, err
		}
		status, err := cluster.CreateTenant(ctx, arguments[0], request)
		return newOutput(status, "Created %s on %s.\n", status.Name, status.Owner), err
	})
}

func newTenantDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "delete TENANT",
		Short:   "Delete a tenant; its backup stays restorable until retention ends",
		Example: "  bilberry tenant delete shop --force",
		Args:    checkArgumentCount,
	}
	force := command.Flags().Bool("force", false, "confirm the deletion")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		if !*force {
			return commandOutput{}, newUsageError("deleting %s disconnects its applications; pass --force to delete it", arguments[0])
		}
		undoText := "Until retention ends, undo with:\n  bilberry tenant restore %s --force"
		// The deletion reports its own error.
		if status, err := cluster.GetStatus(ctx, arguments[0]); err == nil && status.Source != nil {
			undoText = "%s followed a file, so it cannot be undeleted. Until retention ends, it can be forked and downloaded."
		}
		result, err := cluster.DeleteTenant(ctx, arguments[0])
		return newOutput(result, `Deleted %s (id %s).
%s
Once the name is reused, only the id finds this tenant's backup:
  bilberry restore id:%[2]s --output %[1]s.db
`, result.Name, result.ID, fmt.Sprintf(undoText, result.Name)), err
	})
}

func newTenantMoveCommand() *cobra.Command {
	return bindClusterAction(&cobra.Command{
		Use:     "move TENANT NODE",
		Short:   "Move a tenant to another node",
		Example: "  bilberry tenant move shop node-2",
		Args:    checkArgumentCount,
	}, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		status, err := cluster.MoveTenant(ctx, arguments[0], arguments[1])
		return newOutput(status, "%s is on %s.\n", status.Name, status.Owner), err
	})
}

func newTenantSyncCommand() (command *cobra.Command) {
	command = newTenantJobCommand("sync", "Wait until all commits so far are in the store",
		func(cluster *client.Client, ctx context.Context, name string) (adminapi.TenantStatus, error) {
			timer := time.AfterFunc(syncNoticeDelay, func() {
				printProgressNotice(command, "Waiting for the commits of %s to reach the object store. A store outage or a repair delays this without limit;\n"+
					"`bilberry node list` shows both. Ctrl-C stops the wait, not the backup.", name)
			})
			defer timer.Stop()
			return cluster.SyncTenant(ctx, name)
		})
	return command
}

func newTenantJobCommand(name, short string, job func(*client.Client, context.Context, string) (adminapi.TenantStatus, error)) *cobra.Command {
	return bindClusterAction(&cobra.Command{
		Use:     name + " TENANT",
		Short:   short,
		Example: fmt.Sprintf("  bilberry tenant %s shop", name),
		Args:    checkArgumentCount,
	}, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		status, err := job(cluster, ctx, arguments[0])
		return newOutput(status, "%s is backed up through txid %d, in generation %s.\n", status.Name, status.BackupTxid, status.Generation), err
	})
}
