package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

func newStoreRepairCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "repair --from URL",
		Short: "Copy missing and damaged objects back from a mirror",
		Long: `Copy missing and damaged objects back from a mirror, or from any other copy of the bucket.

The command reads every byte that the manifests of --store reference. It writes only content with the
checksum that they expect, and no manifest, so it can run beside the nodes, and be killed and repeated.
Without --tenant it also repairs the audit log, and the usage and verification records.
With a mirror as --store and the original as --from, it repairs the mirror.

` + originFlag.getCredentialsHelp(),
		Example: `  bilberry store repair --store s3://backups/production --from s3://backups-west/production --dry-run
  bilberry store repair --store s3://backups/production --from s3://backups-west/production --tenant shop`,
		Args: checkArgumentCount,
	}
	isDryRun := command.Flags().Bool("dry-run", false, "list the damaged objects, and change nothing")
	tenants := command.Flags().StringArray("tenant", nil, "check only the tenant `NAME` or id:ID; may be repeated")
	setFlagCompletions(command, "tenant")
	addStoreFlag(command)
	originFlag.addFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		repair := mirror.Repair{IsDryRun: *isDryRun}
		if repair.Store, err = openStore(command); err != nil {
			return err
		}
		if repair.From, err = originFlag.openStore(command); err != nil {
			return err
		}
		if !*isDryRun {
			if err := checkEncryption(command.Context(), "store", repair.Store, repair.From); err != nil {
				return err
			}
		}
		if repair.Tenants, err = resolveRepairedTenants(command.Context(), repair, *tenants); err != nil {
			return err
		}
		ctx, stopProgressBar := startProgressBar(command)
		report, err := repair.Run(ctx)
		if stopProgressBar(); err != nil {
			return err
		}
		return errors.Join(printRepairReport(command, report), findRepairFailure(report))
	}
	return command
}

func resolveRepairedTenants(ctx context.Context, repair mirror.Repair, names []string) (ids []chain.TenantID, _ error) {
	for _, name := range names {
		id, err := resolveTenant(ctx, repair.Store, name)
		if ids = append(ids, id); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

func printRepairReport(command *cobra.Command, report mirror.RepairReport) error {
	action := "copied back"
	if report.IsDryRun {
		action = "would be copied back"
	}
	var rows [][]string
	addObjects := func(label string, objects []mirror.ObjectRepair) {
		for _, object := range objects {
			outcome := "no intact copy"
			if object.IsRepaired {
				outcome = action
			}
			rows = append(rows, []string{label, fmt.Sprintf("%s: %s, %s", object.Key, object.Code, outcome)})
		}
	}
	addObjects("-", report.LogObjects)
	for _, tenant := range report.Tenants {
		addObjects(tenant.Name, tenant.Objects)
		if tenant.Error != "" {
			rows = append(rows, []string{tenant.Name, tenant.Error})
		}
		if tenant.NeedsVerification && !report.IsDryRun {
			rows = append(rows, []string{tenant.Name,
				fmt.Sprintf("run `bilberry verify id:%s`, so that its points are no longer listed as lost", tenant.ID)})
		}
	}
	repairedCount, _ := report.CountObjects()
	return printResult(command, report, "%sChecked %s (%s) of %s; %d %s.\n", formatTable(rows),
		formatCount(int(report.CheckedObjectCount), "object"), formatBytes(report.CheckedBytes),
		formatCount(report.TenantCount, "tenant"), repairedCount, action)
}

func findRepairFailure(report mirror.RepairReport) error {
	if err := report.CheckTenants(); err != nil {
		return err
	}
	if _, count := report.CountObjects(); count > 0 {
		return failure.Errorf(
			failure.ObjectMissing,
			"neither store has an intact copy of %s",
			formatCount(count, "object"),
		)
	}
	return nil
}
