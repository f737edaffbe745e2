package main

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/store/catalog"
)

const completionTimeout = 2 * time.Second

// completeArgument completes the TENANT, NODE and FILE placeholders of the command's usage line.
func completeArgument(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
	placeholders := listPlaceholders(command)
	if len(arguments) >= len(placeholders) {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	if placeholders[len(arguments)] == "FILE" {
		return nil, cobra.ShellCompDirectiveDefault
	}
	return listCompletions(command, placeholders[len(arguments)], prefix), cobra.ShellCompDirectiveNoFileComp
}

// listCompletions returns no name after an error or the timeout, because
// the shell would insert the common prefix of a partial list.
func listCompletions(command *cobra.Command, placeholder, prefix string) []string {
	cluster, err := connectCluster(command)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	switch placeholder {
	case "TENANT":
		// A command that selects a point also works on a deleted tenant.
		if tenants, err := cluster.FindTenants(ctx, prefix, command.Flag("txid") != nil || command.Flags().Changed("deleted")); err == nil {
			return slices.Compact(convertEach(tenants, func(tenant adminapi.TenantEntry) string { return tenant.Name }))
		}
	case "NODE":
		if nodes, err := cluster.ListNodes(ctx); err == nil {
			return convertEach(nodes, func(node adminapi.Node) string { return node.ID })
		}
	}
	return nil
}

// completeStoredTenant completes the first argument from the store, without a running node.
func completeStoredTenant(command *cobra.Command, arguments []string, _ string) (names []string, _ cobra.ShellCompDirective) {
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	if store, err := openStore(command); err == nil && len(arguments) == 0 {
		names, _ = catalog.ListNames(ctx, store, "", math.MaxInt)
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

// setFlagCompletions makes a flag complete to choices, which may be none, instead of file names.
func setFlagCompletions(command *cobra.Command, flagName string, choices ...string) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(flagName, cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)))
}
