package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify TENANT",
		Short: "Check every retained object of a tenant and repair its chain",
		Long: `Check every retained object of a tenant and repair its chain.

With --from-txid or --to-txid, it reads only what those txids and the latest one restore from.
TENANT may be id:ID, for a deleted tenant whose name was reused.
The exit code is 5 if damage was found, even though it was repaired.`,
		Example:     "  bilberry verify shop\n  bilberry verify shop --from-txid 4100 --to-txid 4200",
		Annotations: map[string]string{acceptsIDAnnotation: "true"},
		Args:        checkArgumentCount,
	}
	// String flags, because pflag's integer flags read "010" as octal.
	command.Flags().String("from-txid", "", "check from transaction `N` on (default: the oldest)")
	command.Flags().String("to-txid", "", "check up to transaction `N` (default: the latest)")
	command.Flags().String("manifest", "", "recover txids that accept-loss has retired from `FILE`, an earlier version of the tenant's manifest.0")
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		request, err := parseVerifyFlags(command)
		if err != nil {
			return commandOutput{}, err
		}
		return verifyTenant(ctx, cluster, arguments, request)
	})
}

func parseVerifyFlags(command *cobra.Command) (request adminapi.VerifyRequest, err error) {
	if request.FromTxid, err = parseTxidFlag(command, "from-txid"); err != nil {
		return request, err
	}
	if request.ToTxid, err = parseTxidFlag(command, "to-txid"); err != nil {
		return request, err
	}
	if flag := command.Flag("manifest"); flag.Changed {
		if request.Manifest, err = os.ReadFile(flag.Value.String()); err != nil {
			return request, newUsageError("--manifest: %v", err)
		} else if len(request.Manifest) == 0 {
			return request, newUsageError("--manifest: %s is empty", flag.Value)
		}
	}
	return request, nil
}

func verifyTenant(ctx context.Context, cluster *client.Client, arguments []string, request adminapi.VerifyRequest) (commandOutput, error) {
	result, err := cluster.VerifySelection(ctx, arguments[0], request)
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
