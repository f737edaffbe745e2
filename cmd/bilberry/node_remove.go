package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/server/client"
)

const removalWarning = `Do not remove a machine that may return: if another disk was rolled back or damaged too,
only that machine has the last commits. Should it return with such commits, they are
quarantined and reported, and the tenants have continued without them.`

func newNodeRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NODE --force",
		Short: "Declare the machine of an unreachable node gone for good",
		Long: `Declare the machine of an unreachable node gone for good.

Recoveries that wait for its log copies then take its disk for empty, and it leaves the
node list. With the other copies intact, no commit is lost. If they are not, the tenants
still need accept-loss. A node that starts with the same id is registered again.

` + removalWarning,
		Example: "  bilberry node remove node-3 --force",
		Args:    checkArgumentCount,
	}
	force := command.Flags().Bool("force", false, "confirm that the machine will not return")
	return bindClusterAction(command,
		func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
			if !*force {
				return commandOutput{}, markUsageError(fmt.Errorf("add --force to remove %s. %s", arguments[0], removalWarning))
			}
			result, err := cluster.RemoveNode(ctx, arguments[0])
			return newOutput(result, "Removed %s. Tenants that waited for it recover within seconds.\n", result.Node), err
		})
}
