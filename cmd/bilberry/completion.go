package main

import (
	"context"
	"math"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/catalog"
)

const completionTimeout = 2 * time.Second

// completeArgument completes the TENANT, NODE and FILE placeholders of the command's usage line.
func completeArgument(command *cobra.Command, arguments []string, _ string) ([]string, cobra.ShellCompDirective) {
	placeholders := listPlaceholders(command)
	if len(arguments) >= len(placeholders) {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	if placeholders[len(arguments)] == "FILE" {
		return nil, cobra.ShellCompDirectiveDefault
	}
	return listCompletions(command, placeholders[len(arguments)]), cobra.ShellCompDirectiveNoFileComp
}

// listCompletions returns the names that it obtains before an error or the timeout.
func listCompletions(command *cobra.Command, placeholder string) (names []string) {
	cluster, err := connectCluster(command)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	switch placeholder {
	case "TENANT":
		// A command that selects a point also works on a deleted tenant.
		tenants, _ := cluster.ListTenants(ctx, command.Flag("txid") != nil || command.Flags().Changed("deleted"))
		for _, tenant := range tenants {
			names = append(names, tenant.Name)
		}
	case "NODE":
		nodes, _ := cluster.ListNodes(ctx)
		for _, node := range nodes {
			names = append(names, node.ID)
		}
	}
	return names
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
