package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
)

func newNodeSubcommands() []*cobra.Command {
	return []*cobra.Command{
		newNodeListCommand(), newNodeDrainCommand(), newNodeRemoveCommand(), newNodeAcceptLossCommand(),
	}
}

func newNodeListCommand() *cobra.Command {
	return bindClusterAction(&cobra.Command{
		Use:     "list",
		Short:   "List the nodes with their health, and summarise the backups",
		Example: "  bilberry node list",
		Args:    checkArgumentCount,
	}, func(ctx context.Context, cluster *client.Client, _ []string) (commandOutput, error) {
		fleet, err := cluster.GetFleet(ctx)
		return newOutput(fleet, "%s\n%s\n", formatNodes(fleet.Nodes), formatFleetSummary(fleet)), err
	})
}

func formatNodes(nodes []adminapi.FleetNode) string {
	rows := [][]string{{"ID", "URL", "DOMAIN", "TENANTS", "LOG", "DISK FREE", "REPLICAS", "STATE"}}
	for _, node := range nodes {
		usage := []string{strconv.Itoa(node.TenantCount), formatBytes(node.LogBytes), formatBytes(node.DiskFreeBytes)}
		if node.Error != "" {
			usage = []string{"-", "-", "-"}
		}
		state := "ok"
		if node.Draining {
			state = "draining"
		}
		row := append([]string{node.ID, node.URL, cmp.Or(node.FailureDomain, "-")}, usage...)
		rows = append(rows, append(row, cmp.Or(strings.Join(node.Replicas, ","), "-"), cmp.Or(describeNodeProblems(node), state)))
	}
	return formatTable(rows)
}

// describeNodeProblems returns "" for a healthy node.
func describeNodeProblems(node adminapi.FleetNode) string {
	switch {
	case node.Error != "":
		return "unreachable"
	case len(node.Health.Problems) > 0:
		return strings.Join(node.Health.Problems, "; ")
	case !node.Health.Ready:
		return "not ready"
	case !node.Health.StoreAvailable:
		return "store unavailable"
	}
	return ""
}

func formatFleetSummary(fleet adminapi.Fleet) string {
	text := fmt.Sprintf("%s, %s, %d unprotected", formatCount(fleet.TenantCount, "tenant"), formatBytes(fleet.SizeBytes), fleet.UnprotectedCount)
	if len(fleet.Unprotected) > 0 {
		text += fmt.Sprintf(" (first: %s)", fleet.Unprotected[0].Name)
	}
	if len(fleet.Incomplete) > 0 {
		text += fmt.Sprintf(", %d with unrestorable txids (first: %s)", fleet.IncompleteCount, fleet.Incomplete[0])
	}
	if len(fleet.Worst) > 0 {
		text += fmt.Sprintf(", highest lag %.3f s (%s)", fleet.Worst[0].LagSeconds, fleet.Worst[0].Name)
	}
	isUncounted := func(node adminapi.FleetNode) bool { return !node.Health.Ready && !node.IsDrainedAndStopped() }
	if slices.ContainsFunc(fleet.Nodes, isUncounted) {
		text += "; incomplete, because a node is unreachable or not ready"
	}
	return text
}

func newNodeDrainCommand() *cobra.Command {
	return bindClusterAction(&cobra.Command{
		Use:     "drain NODE",
		Short:   "Move every tenant off a node",
		Example: "  bilberry node drain node-3",
		Args:    checkArgumentCount,
	}, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		result, err := cluster.DrainNode(ctx, arguments[0])
		return newOutput(result, "Moved %s off %s.\n", formatCount(result.MovedCount, "tenant"), result.Node), err
	})
}

func newNodeAcceptLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-loss NODE (--dry-run | --force)",
		Short: "Recover the tenants that wait for a node's lost disk",
		Long: `Recover a node's tenants although two of the three copies of its log are gone.

Acknowledged writes that reached neither the store nor the remaining copy are lost
for good. Each tenant continues from its last surviving state in a new generation, at a
txid that is 10^12 higher. Its status lists the txids and times in between as lost.
The tenants are served once their new owner has a log replica, so replace the lost nodes too.

It also rebuilds a stream index that has lost both copies, and reassigns the node's
tenants whose latest point is damaged in the store. Their intact points can then be forked.

If one of the missing disks can return, wait for it instead. If only one machine is gone,
"bilberry node remove NODE --force" recovers its tenants without a loss.`,
		Example: "  bilberry node accept-loss node-3 --dry-run\n  bilberry node accept-loss node-3 --force",
		Args:    checkArgumentCount,
	}
	command.Flags().Bool("dry-run", false, "only show what is at risk")
	force := command.Flags().Bool("force", false, "accept the loss")
	command.MarkFlagsOneRequired("dry-run", "force")
	command.MarkFlagsMutuallyExclusive("dry-run", "force")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		result, err := cluster.AcceptLoss(ctx, arguments[0], adminapi.AcceptLossRequest{DryRun: !*force, Confirm: arguments[0]})
		outcome := "Nothing was changed."
		if *force {
			outcome = "The loss is accepted."
		}
		return newOutput(result, "%s%s\n", formatRisks(result), outcome), err
	})
}

func formatRisks(result adminapi.AcceptLossResult) string {
	var text strings.Builder
	if !result.SafeUntil.IsZero() || len(result.Tenants) > 0 {
		rows := [][]string{{"TENANT", "SAFE THROUGH TXID"}}
		for _, tenant := range result.Tenants {
			rows = append(rows, []string{cmp.Or(tenant.Name, tenant.ID.String()), fmt.Sprint(tenant.BackupTxid)})
		}
		limit := "these txids"
		if !result.SafeUntil.IsZero() {
			limit = formatTime(result.SafeUntil)
		}
		fmt.Fprintf(&text, "Commits on %s after %s are at risk.\n%s", result.Node, limit, formatTable(rows))
	}
	for _, tenant := range result.DamagedTenants {
		fmt.Fprintf(&text, "Only %s may have the latest state of %s: %s\n", result.Node, tenant.Name, tenant.Message)
	}
	return text.String()
}
