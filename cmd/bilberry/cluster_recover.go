package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/control/recovery"
)

func newClusterRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover --force",
		Short: "Make a new cluster of a mirror, or of a copy of a bucket",
		Long: `Make a new cluster of a mirror, or of a copy that another tool has made of a bucket.

Each tenant keeps its id, name and tokens, and continues from its latest state that restores,
10^14 txids later. Later commits, deletions and token revocations are lost. The command
does not contact the original bucket or its nodes. If it is interrupted, repeat it.

If a missing, corrupt or unreadable object would cost a tenant commits, the command lists it, changes
no tenant and exits with 5, as does the dry run. Put the object back and repeat it, or add --accept-loss.

Afterwards start nodes with empty data directories and the original's token_keys on the store.`,
		Example: `  bilberry cluster recover --store s3://backups-west/production --dry-run
  bilberry cluster recover --store s3://backups-west/production --force`,
		Args: checkArgumentCount,
	}
	isDryRun := command.Flags().Bool("dry-run", false, "report what each tenant would keep, and change nothing")
	isForced := command.Flags().Bool("force", false, "confirm that no node uses this store, and that it ends as a mirror")
	acceptsLoss := command.Flags().Bool("accept-loss", false, "continue without the missing, corrupt and unreadable objects that the report lists")
	heldIDs := command.Flags().StringSlice("held-name", nil, "ids of deleted tenants that held their names, if the command asks")
	abortedIDs := command.Flags().StringSlice("aborted-creation", nil, "ids of deleted tenants whose creation failed, if the command asks")
	addStoreFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		// The default store is that of a running cluster.
		storeURL := command.Flag("store").Value.String()
		switch {
		case storeURL == "":
			return newUsageError("--store must be the URL of the mirror or copy")
		case !*isDryRun && !*isForced:
			return newUsageError("a recovery cannot be undone; preview it with --dry-run, or confirm it with --force")
		}
		decisions, err := parseNameDecisions(*heldIDs, *abortedIDs)
		if err != nil {
			return err
		}
		store, err := openStore(command)
		if err == nil && !*isDryRun {
			err = checkEncryption(command.Context(), "store", store)
		}
		if err != nil {
			return err
		}
		ctx, stopProgressBar := startProgressBar(command)
		var report recovery.Report
		switch {
		case *isDryRun:
			if report, err = recovery.Preview(ctx, store, storeURL, decisions...); err == nil && !*acceptsLoss {
				err = report.CheckObjects()
			}
		case *acceptsLoss:
			report, err = recovery.RecoverAcceptingLoss(ctx, store, storeURL, decisions...)
		default:
			report, err = recovery.Recover(ctx, store, storeURL, decisions...)
		}
		if stopProgressBar(); err != nil && len(report.UnusableObjects) == 0 {
			return convertErrorKey(store, err)
		}
		return errors.Join(printResult(command, report, "%s", formatRecoveryReport(report, *isDryRun)), err)
	}
	return command
}

func parseNameDecisions(heldIDs, abortedIDs []string) (decisions []recovery.NameDecision, _ error) {
	for index, text := range slices.Concat(heldIDs, abortedIDs) {
		decision := recovery.NameDecision{HasHeldName: index < len(heldIDs)}
		if err := decision.Tenant.UnmarshalText([]byte(strings.TrimPrefix(text, "id:"))); err != nil {
			return nil, newUsageError("--held-name and --aborted-creation take tenant ids: %v", err)
		}
		decisions = append(decisions, decision)
	}
	return decisions, nil
}

func formatRecoveryReport(report recovery.Report, isDryRun bool) string {
	rows := [][]string{{"NAME", "ID", "STATE", "LAST TXID", "LAST COMMIT", "COMPLETE THROUGH"}}
	var notes strings.Builder
	counts := map[recovery.State]int{}
	for _, tenant := range report.Tenants {
		row := []string{tenant.Name, tenant.ID.String(), string(tenant.State), "-", "-", "-"}
		if !tenant.LastTime.IsZero() {
			copy(row[3:], []string{fmt.Sprint(tenant.LastTxid), formatTime(tenant.LastTime), formatTime(tenant.CompleteThrough)})
		}
		rows = append(rows, row)
		counts[tenant.State]++
		for _, lost := range tenant.Lost {
			fmt.Fprintf(&notes, "Txids %d to %d of %s (%s) do not restore.\n", lost.FromTxid, lost.ToTxid, tenant.Name, tenant.ID)
		}
		if tenant.EndsBefore != "" {
			fmt.Fprintf(&notes, "%s (%s) ends at txid %d of %d, before %s.\n",
				tenant.Name, tenant.ID, tenant.LastTxid, tenant.LastKnownTxid, tenant.EndsBefore)
		}
		if len(tenant.Branches) > 0 {
			fmt.Fprintf(&notes, "`restore --branch` reads the branches %v of %s until they expire.\n",
				tenant.Branches, tenant.Name)
		}
	}
	for _, object := range report.UnusableObjects {
		fmt.Fprintf(&notes, "%s (%s) needs %s: %s.\n", object.TenantName, object.Tenant, object.Key, object.Code)
	}
	summary := fmt.Sprintf("%d live, %d deleted, %d damaged and %d absent tenants",
		counts[recovery.StateLive], counts[recovery.StateDeleted], counts[recovery.StateDamaged], counts[recovery.StateAbsent])
	switch {
	case report.WasFinished:
		fmt.Fprintf(&notes, "The store was already recovered as cluster %s. Nothing was changed.\n", report.ClusterID)
	case isDryRun:
		fmt.Fprintf(&notes, "Would recover %s. Nothing was changed.\n", summary)
	case report.ClusterID == "":
		fmt.Fprintf(&notes, "Stopped before recovering %s. Mirror processes have ended, and no tenant was changed.\n", summary)
	default:
		fmt.Fprintf(&notes, "Recovered %s as cluster %s.\nStart nodes with empty data directories, and repeat the latest token revocations and deletions.\n",
			summary, report.ClusterID)
	}
	return formatTable(rows) + notes.String()
}
