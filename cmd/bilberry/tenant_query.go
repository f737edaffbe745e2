package main

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/listing"
	"bilberry.dev/bilberry/internal/server/client"
)

// tenantQueryFlags are the flags of `tenant list` that ask the nodes instead of the store.
type tenantQueryFlags struct {
	command  *cobra.Command
	query    adminapi.TenantQuery
	maxCount uint
}

var tenantQueryFlagNames = []string{"search", "node", "state", "sort", "limit"}

// addTenantQueryFlags must follow the flags --store and --deleted.
func addTenantQueryFlags(command *cobra.Command) *tenantQueryFlags {
	f, flags := &tenantQueryFlags{command: command}, command.Flags()
	flags.StringVar(&f.query.Search, "search", "", "list only the names that contain `TEXT`, in any case")
	flags.StringVar(&f.query.Node, "node", "", "list only the tenants of the node `ID`")
	flags.StringVar(&f.query.State, "state", "", "list only the tenants in `STATE`: "+strings.Join(listing.States, ", "))
	flags.StringVar(&f.query.Sort, "sort", "", "sort by `KEY`: name, or lag or size with the highest first")
	flags.UintVar(&f.maxCount, "limit", 0, "list at most `N` tenants (default all)")
	for _, name := range tenantQueryFlagNames {
		command.MarkFlagsMutuallyExclusive(name, "store")
		command.MarkFlagsMutuallyExclusive(name, "deleted")
	}
	setFlagCompletions(command, "search")
	setFlagCompletions(command, "node")
	setFlagCompletions(command, "state", listing.States...)
	setFlagCompletions(command, "sort", listing.Orders...)
	return f
}

func (f *tenantQueryFlags) isSet() bool {
	return slices.ContainsFunc(tenantQueryFlagNames, f.command.Flags().Changed)
}

func (f *tenantQueryFlags) queryTenants(ctx context.Context, cluster *client.Client, prefix string) (commandOutput, error) {
	f.query.Prefix = prefix
	list, err := cluster.QueryTenants(ctx, f.query, int(min(f.maxCount, math.MaxInt)))
	rows := [][]string{{"NAME", "OWNER", "SIZE", "LAG", "PROTECTED"}}
	for _, entry := range list.Tenants {
		rows = append(rows, []string{
			entry.Name, entry.Owner, formatBytes(entry.SizeBytes),
			fmt.Sprintf("%.2fs", entry.LagSeconds), strconv.FormatBool(entry.Protected),
		})
	}
	output := commandOutput{value: list, text: formatTable(rows)}
	if len(list.MissingNodes) > 0 {
		output.finding = failure.Errorf(failure.Unavailable,
			"the list may lack tenants of %s; see `bilberry node list`", strings.Join(list.MissingNodes, ", "))
	}
	return output, err
}
