package main

import (
	"context"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

func newVerifyCommand() *cobra.Command {
	return bindClusterAction(&cobra.Command{
		Use:   "verify TENANT",
		Short: "Check every retained object of a tenant and repair its chain",
		Long: `Check every retained object of a tenant and repair its chain.

The exit code is 5 if damage was found, even though it was repaired.`,
		Example: "  bilberry verify shop",
		Args:    checkArgumentCount,
	}, verifyTenant)
}

func verifyTenant(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
	result, err := cluster.VerifyTenant(ctx, arguments[0])
	var rows [][]string
	for _, damaged := range result.Damaged {
		rows = append(rows, []string{"DAMAGED", damaged.Key + " (" + damaged.Code + ")"})
	}
	for _, lost := range result.Lost {
		rows = append(rows, []string{"LOST", formatRange(lost)})
	}
	if result.OK && result.Protected {
		return newOutput(result, "No damage found in the backup of %s.\n%s", arguments[0], formatTable(rows)), err
	}
	finding := failure.Errorf(failure.ObjectCorrupt, "the backup of %s was damaged; it continues in generation %s", arguments[0], result.Generation)
	if !result.Protected {
		finding = failure.Errorf(failure.ObjectCorrupt, "the backup of %s is damaged and is not repaired; `bilberry tenant status` lists the points that can be forked", arguments[0])
	}
	return commandOutput{value: result, text: formatTable(rows), finding: finding}, err
}
