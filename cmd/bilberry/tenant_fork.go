package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
)

func newTenantForkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fork TENANT NEW_NAME",
		Short: "Create a tenant from any retained point",
		Long: `Create a tenant from any retained point.

The fork accepts writes at once, and copies its source in the background. With --expires-in
of up to 7 days it copies nothing, and stores only what it changes.`,
		Example: `  bilberry tenant fork shop shop-staging
  bilberry tenant fork shop shop-before --timestamp "yesterday 14:03:07 +01:00"
  bilberry tenant fork shop shop-1234 --txid 1234
  bilberry tenant fork shop shop-pr-42 --expires-in 3d`,
		Args: checkArgumentCount,
	}
	addPointFlags(command)
	expiresIn := command.Flags().String("expires-in", "", "delete the fork after `DURATION`, such as 2h or 7d")
	setFlagCompletions(command, "expires-in")
	return bindClusterAction(command, func(
		ctx context.Context, cluster *client.Client, arguments []string,
	) (commandOutput, error) {
		point, err := parsePointFlags(command)
		if err != nil {
			return commandOutput{}, err
		}
		if *expiresIn == "" && command.Flags().Changed("expires-in") {
			return commandOutput{}, newUsageError("--expires-in is empty, expected a duration such as 2h or 7d")
		}
		result, err := cluster.ForkTenantWithExpiry(ctx, arguments[0], arguments[1], point, *expiresIn)
		output := newOutput(result, "Forked %s to %s on %s.\nReceipt: %s\n",
			arguments[0], result.Name, result.Owner, formatReceipt(result.Receipt))
		if result.ExpiresAt != nil {
			output.text += "Expires: " + formatOptionalTime(result.ExpiresAt, "") + "\n"
		}
		// Only --json has result.Token, because a pipeline logs this text.
		return output, err
	})
}

func newTenantForksCommand() *cobra.Command {
	return bindClusterAction(&cobra.Command{
		Use:     "forks TENANT",
		Short:   "List a tenant's forks",
		Long:    "List a tenant's forks. An owner token sees those that it made.",
		Example: "  bilberry tenant forks shop",
		Args:    checkArgumentCount,
	}, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		forks, err := cluster.ListForks(ctx, arguments[0])
		rows := [][]string{{"NAME", "OWNER", "TXID", "CREATED", "EXPIRES"}}
		for _, fork := range forks {
			txid := "-"
			if fork.ForkedFrom != nil {
				txid = fmt.Sprint(fork.ForkedFrom.Txid)
			}
			rows = append(rows, []string{
				fork.Name, fork.Owner, txid, formatOptionalTime(&fork.CreatedAt, ""), formatOptionalTime(fork.ExpiresAt, "never"),
			})
		}
		return commandOutput{value: adminapi.TenantList{Tenants: forks}, text: formatTable(rows)}, err
	})
}

func newTenantResetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reset TENANT",
		Short: "Give a fork the content of its source",
		Long: `Give a fork the content that its source has now, or had at a retained point.

The fork keeps its name, tokens and expiry. The reset is one new transaction, so it can be undone.`,
		Example: `  bilberry tenant reset shop-staging --force
  bilberry tenant reset shop-staging --timestamp "1h ago" --force`,
		Args: checkArgumentCount,
	}
	return bindReplacement(command, "reset", "Reset", (*client.Client).RequestReset)
}

func listForkRows(status adminapi.ForkStatus) (rows [][]string) {
	if origin := status.ForkedFrom; origin != nil {
		text := fmt.Sprintf("%s at txid %d", origin.Tenant, origin.Txid)
		if status.Shared {
			text += ", whose objects it shares"
		}
		rows = append(rows, []string{"Forked from", text})
	}
	if status.ExpiresAt != nil {
		rows = append(rows, []string{"Expires", formatOptionalTime(status.ExpiresAt, "")})
	}
	return rows
}
