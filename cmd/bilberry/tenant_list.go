package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/control/tenant"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const storedTenantPageSize = 1000

func newTenantListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the tenants",
		Long: `List the tenants. With --store it reads a bucket or a mirror, and needs no node.

With --search, --node, --state, --sort or --limit it asks the nodes for their live tenants, with size and lag.
That is faster and needs no store. If a node's tenants may be missing, it prints the rest and fails.`,
		Example: "  bilberry tenant list\n  bilberry tenant list --search shop --sort lag --limit 20\n  bilberry tenant list --deleted --json\n  bilberry tenant list --store s3://backups-west/production",
		Args:    checkArgumentCount,
	}
	prefix := command.Flags().String("prefix", "", "list only the names that start with `TEXT`")
	setFlagCompletions(command, "prefix")
	includeDeleted := command.Flags().Bool("deleted", false, "include deleted tenants that are still restorable")
	var queryFlags *tenantQueryFlags
	bindClusterAction(command, func(ctx context.Context, cluster *client.Client, _ []string) (commandOutput, error) {
		if queryFlags.isSet() {
			return queryFlags.queryTenants(ctx, cluster, *prefix)
		}
		entries, err := cluster.FindTenants(ctx, *prefix, *includeDeleted)
		return formatTenantList(entries), err
	})
	addStoreFlag(command)
	command.Flag("store").Usage = "read the store at `URL` instead of asking a node"
	command.MarkFlagsMutuallyExclusive("store", "url")
	listThroughNode := command.RunE
	queryFlags = addTenantQueryFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !command.Flags().Changed("store") {
			return listThroughNode(command, arguments)
		}
		entries, err := listStoredTenants(command, *includeDeleted)
		if err != nil {
			return err
		}
		output := formatTenantList(slices.DeleteFunc(entries, func(entry adminapi.TenantEntry) bool { return !strings.HasPrefix(entry.Name, *prefix) }))
		return printResult(command, output.value, "%s", output.text)
	}
	return command
}

func listStoredTenants(command *cobra.Command, includeDeleted bool) (entries []adminapi.TenantEntry, _ error) {
	store, err := openStore(command)
	if err != nil {
		return nil, err
	}
	if _, err := clusterrecord.Read(command.Context(), store); clusterrecord.IsLost(err) {
		if err := catalog.CheckHasTenants(command.Context(), store); err != nil {
			return nil, err
		}
	}
	// A listing otherwise writes the markers that speed up the next one.
	readOnly := objectstore.GuardWrites(store, func(context.Context) error { return errors.ErrUnsupported })
	for after := ""; ; {
		page, next, err := tenant.ListEntries(command.Context(), readOnly, after, storedTenantPageSize, includeDeleted, nil)
		if entries, after = append(entries, page...), next; err != nil || next == "" {
			return entries, err
		}
	}
}

func formatTenantList(entries []adminapi.TenantEntry) commandOutput {
	slices.SortStableFunc(entries, func(a, b adminapi.TenantEntry) int { return strings.Compare(a.Name, b.Name) })
	rows := [][]string{{"NAME", "OWNER", "CREATED", "DELETED"}}
	for _, entry := range entries {
		if entry.NameUnconfirmed {
			entry.Name = fmt.Sprintf("id:%s (may have been %s)", entry.ID, entry.Name)
		} else if entry.NameReused {
			entry.Name = fmt.Sprintf("id:%s (was %s)", entry.ID, entry.Name)
		}
		rows = append(rows, []string{entry.Name, entry.Owner, formatOptionalTime(&entry.CreatedAt, ""), formatOptionalTime(entry.DeletedAt, "-")})
	}
	return commandOutput{value: adminapi.TenantList{Tenants: entries}, text: formatTable(rows)}
}
