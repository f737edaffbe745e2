package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/control/tenant"
	"bilberry.dev/bilberry/internal/server/client"
)

// addMarkLifetimeFlag adds --expires-in, and returns the function that reads it.
func addMarkLifetimeFlag(command *cobra.Command) func() (string, error) {
	expiresIn := command.Flags().String("expires-in", "", "delete the mark after `DURATION`, such as 90d (default: never)")
	setFlagCompletions(command, "expires-in")
	return func() (string, error) {
		if *expiresIn == "" && command.Flags().Changed("expires-in") {
			return "", newUsageError("--expires-in is empty, expected a duration such as 2h or 90d")
		}
		return *expiresIn, nil
	}
}

func newTenantMarkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mark TENANT MARK",
		Short: "Name a point, and keep it restorable beyond retention",
		Long: `Name a point, and keep it restorable beyond retention.

Every command that takes --timestamp then also takes --mark. A mark never moves:
repeating it for the same transaction only postpones its expiry.`,
		Example: `  bilberry tenant mark shop pre-v42 --expires-in 365d
  bilberry tenant mark shop end-of-march --timestamp "2026-03-31 23:59:59 UTC"`,
		Args: checkArgumentCount,
	}
	addPointFlags(command)
	getLifetime := addMarkLifetimeFlag(command)
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		point, err := parsePointFlags(command)
		if err != nil {
			return commandOutput{}, err
		}
		request := adminapi.MarkRequest{Name: arguments[1], Point: adminapi.NewPoint(point)}
		if request.ExpiresIn, err = getLifetime(); err != nil {
			return commandOutput{}, err
		}
		mark, err := cluster.CreateMark(ctx, arguments[0], request)
		return newOutput(mark, "Marked %s as %s.\nReceipt: %s\nExpires: %s\n",
			arguments[0], mark.Name, formatReceipt(mark.Receipt), formatOptionalTime(mark.ExpiresAt, "never")), err
	})
}

func newTenantMarksCommand() *cobra.Command {
	command := bindClusterAction(&cobra.Command{
		Use:         "marks TENANT",
		Short:       "List a tenant's marks",
		Long:        "List a tenant's marks. With --store it reads a bucket or a mirror, and needs no node.",
		Example:     "  bilberry tenant marks shop\n  bilberry tenant marks shop --store s3://backups-west/production",
		Args:        checkArgumentCount,
		Annotations: map[string]string{acceptsIDAnnotation: "true"},
	}, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		list, err := cluster.ListMarks(ctx, arguments[0])
		return formatMarkList(list), err
	})
	addStoreFlag(command)
	command.Flag("store").Usage = "read the store at `URL` instead of asking a node"
	command.MarkFlagsMutuallyExclusive("store", "url")
	listThroughNode := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !command.Flags().Changed("store") {
			return listThroughNode(command, arguments)
		}
		store, err := openStore(command)
		if err != nil {
			return err
		}
		reader, err := openBackup(command.Context(), store, restore.Clocks{}, arguments[0])
		if err != nil {
			return convertErrorKey(store, err)
		}
		output := formatMarkList(tenant.DescribeMarks(reader.Manifest()))
		return printResult(command, output.value, "%s", output.text)
	}
	return command
}

func formatMarkList(list adminapi.MarkList) commandOutput {
	rows := [][]string{{"MARK", "TXID", "COMMITTED", "EXPIRES", "STATE"}}
	for _, mark := range list.Marks {
		state := "restorable"
		if !mark.Restorable {
			state = "DAMAGED"
		}
		rows = append(rows, []string{
			mark.Name, fmt.Sprint(mark.Receipt.Txid), formatOptionalTime(&mark.Receipt.Timestamp, ""),
			formatOptionalTime(mark.ExpiresAt, "never"), state,
		})
	}
	return commandOutput{value: list, text: formatTable(rows)}
}

func newTenantUnmarkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "unmark TENANT MARK",
		Short:   "Delete a mark; a point beyond retention is then gone",
		Example: "  bilberry tenant unmark shop pre-v42 --force",
		Args:    checkArgumentCount,
	}
	force := command.Flags().Bool("force", false, "confirm the deletion")
	dryRun := command.Flags().Bool("dry-run", false, "only show the mark")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		mark, err := cluster.DeleteMark(ctx, arguments[0], arguments[1], *dryRun || !*force)
		verb := "Deleted"
		if *dryRun {
			verb = "Would delete"
		} else if err == nil && !*force {
			err = newUsageError("without the mark %s, txid %d is restorable only within retention; pass --force to delete it", mark.Name, mark.Receipt.Txid)
		}
		return newOutput(mark, "%s the mark %s of %s: %s\n", verb, mark.Name, arguments[0], formatReceipt(mark.Receipt)), err
	})
}
