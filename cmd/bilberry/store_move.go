package main

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/storemove"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// defaultStopTimeout covers a node's poll of the cluster record, and a seal that makes no progress at first.
	defaultStopTimeout  = 30 * time.Second
	retireRetryInterval = 5 * time.Second
)

// openBucket is openStore with the URL that it has selected.
func openBucket(command *cobra.Command) (storemove.Bucket, error) {
	store, err := openStore(command)
	dev, _ := readDevCluster("store", "BILBERRY_STORE_URL") // openStore reports that no store is selected.
	return storemove.Bucket{URL: cmp.Or(getFlagOrVariable(command, "store", "BILBERRY_STORE_URL"), dev.Store.URL), Store: store}, err
}

type promoteFlags struct {
	isForced, isDryRun, isAbort bool
	stopTimeout                 time.Duration
}

func newStorePromoteCommand() *cobra.Command {
	var flags promoteFlags
	command := &cobra.Command{
		Use:   "promote --to URL --force",
		Short: "Move the cluster to another bucket without loss",
		Long: `Move the cluster to another bucket without loss. The target is empty, or a mirror of the source.

The command copies what exists, reads that copy, freezes the source so that the nodes seal their
streams and stop serving, copies the rest, retires the source and activates the target. The nodes then exit.
Start them with the target as store_url, on their existing disks.

A failure before the source is retired makes it active again. If the command is killed,
repeat it, or run it with --abort.

` + targetFlag.getCredentialsHelp(),
		Example: `  bilberry store promote --store s3://backups/production --to s3://new-backups/production --force
  bilberry store promote --store s3://backups/production --abort`,
		Args: checkArgumentCount,
		RunE: func(command *cobra.Command, _ []string) error { return flags.runPromotion(command) },
	}
	command.Flags().BoolVar(&flags.isForced, "force", false, "confirm that the nodes stop until they have the new store_url")
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "check the cluster records of both buckets and the objects of the target, and change nothing")
	command.Flags().BoolVar(&flags.isAbort, "abort", false, "make a frozen source active again")
	command.Flags().DurationVar(&flags.stopTimeout, "stop-timeout", defaultStopTimeout, "how long the nodes have to seal their streams")
	setFlagCompletions(command, "stop-timeout")
	addStoreFlag(command)
	targetFlag.addFlags(command)
	return command
}

func (f promoteFlags) runPromotion(command *cobra.Command) error {
	switch {
	case f.isAbort && f.isDryRun:
		return newUsageError("--abort and --dry-run exclude each other")
	case f.stopTimeout <= 0:
		return newUsageError("--stop-timeout is %s, expected a positive duration", f.stopTimeout)
	case !f.isForced && !f.isDryRun && !f.isAbort:
		return newUsageError("add --force to move the cluster, or --dry-run to check the buckets. The nodes stop serving until they start with the new store_url")
	}
	source, err := openBucket(command)
	if err != nil {
		return err
	}
	if f.isAbort {
		report, err := storemove.AbortPromotion(command.Context(), source)
		if err != nil {
			return err
		}
		return printResult(command, report, "%s is active.\n", source.URL)
	}
	target := storemove.Bucket{URL: command.Flag("to").Value.String()}
	if target.Store, err = targetFlag.openStore(command); err != nil {
		return err
	}
	if err := checkEncryption(command.Context(), targetFlag.name, source.Store); err != nil {
		return err
	}
	ctx, stopProgressBar := startProgressBar(command)
	report, err := storemove.Promotion{Source: source, Target: target, StopTimeout: f.stopTimeout, IsDryRun: f.isDryRun}.Run(ctx)
	if stopProgressBar(); err != nil {
		return err
	}
	if f.isDryRun {
		return errors.Join(printResult(command, report, "%sCluster %s, with %s, would move to %s.\n",
			formatDamagedObjects(report), report.ClusterID, formatCount(len(report.Nodes), "node"), target.URL), report.CheckObjects())
	}
	return printResult(command, report, "%sCluster %s has moved. Start every node with this store_url:\n%s\n",
		formatDamagedObjects(report), report.ClusterID, target.URL)
}

func formatDamagedObjects(report storemove.PromotionReport) string {
	var rows [][]string
	for _, object := range report.DamagedObjects {
		outcome := "neither bucket has an intact copy"
		if object.IsRepaired {
			outcome = "the move takes the source's copy"
		}
		rows = append(rows, []string{object.Key, string(object.Code), outcome})
	}
	return formatTable(rows)
}

func newStoreAddURLCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add-url NEW_URL",
		Short: "Let nodes use another endpoint name of their bucket",
		Long: `Let nodes use another endpoint name of their bucket.

--store is a URL that the nodes use now. An object that is written through each URL must be
visible through the other. If no such URL is reachable any more, --force adds NEW_URL without
that test; it refuses a copy, but cannot tell a clone or a replica from the bucket itself.`,
		Example: `  bilberry store add-url --store "s3://backups?endpoint=https://minio-1:9000" "s3://backups?endpoint=https://store.example.com"`,
		Args:    checkArgumentCount,
	}
	force := command.Flags().Bool("force", false, "confirm without a test that NEW_URL leads to the bucket itself")
	addStoreFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		report, err := addStoreURL(command, arguments[0], *force)
		if err != nil {
			return err
		}
		return printResult(command, report, "Nodes may use %s.\n", report.StoreURL)
	}
	return command
}

func addStoreURL(command *cobra.Command, addedURL string, isForced bool) (report storemove.Report, err error) {
	if _, err := objectstore.ParseURL(addedURL); err != nil {
		return report, markUsageError(err)
	}
	var options objectstore.Options
	sourceURL := getFlagOrVariable(command, "store", "BILBERRY_STORE_URL")
	if dev, _ := readDevCluster("store", "BILBERRY_STORE_URL"); sourceURL == "" || sourceURL == dev.Store.URL {
		options.AccessKeyID, options.SecretAccessKey = dev.Store.AccessKeyID, dev.Store.SecretAccessKey
	}
	added := storemove.Bucket{URL: addedURL}
	if added.Store, err = openStoreURL(command, "store", addedURL, options); err != nil {
		return report, err
	}
	if isForced {
		return storemove.AddURLWithoutProof(command.Context(), added)
	}
	listed, err := openBucket(command)
	if err != nil {
		return report, err
	}
	return storemove.AddURL(command.Context(), listed, added)
}

func newClusterRetireCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire --store URL --force",
		Short: "Keep every node from serving a former bucket",
		Long: `Keep every node from serving a former bucket, after "cluster recover" has made a new cluster elsewhere.

The command waits until the bucket is reachable, and changes only its cluster record. Nodes that
run on it exit within 10 s. Its backups stay readable.`,
		Example: "  bilberry cluster retire --store s3://backups/production --force",
		Args:    checkArgumentCount,
	}
	force := command.Flags().Bool("force", false, "confirm that no node is to serve this bucket again")
	dryRun := command.Flags().Bool("dry-run", false, "show the bucket's cluster, and change nothing")
	addStoreFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !command.Flags().Changed("store") {
			return newUsageError("--store must name the former bucket; this command has no default, which could be the bucket in use")
		} else if !*force && !*dryRun {
			return newUsageError("add --force to retire the bucket, or --dry-run to see its cluster. Every node that runs on it exits")
		}
		bucket, err := openBucket(command)
		if err != nil {
			return err
		}
		report, err := retireWhenReachable(command, bucket, *dryRun)
		if err != nil {
			return err
		}
		format := "Retired %s, the bucket of cluster %s with %s.\n"
		if *dryRun {
			format = "Would retire %s, the bucket of cluster %s with %s.\n"
		}
		return printResult(command, report, format, bucket.URL, report.ClusterID, formatCount(len(report.Nodes), "node"))
	}
	return command
}

func retireWhenReachable(command *cobra.Command, bucket storemove.Bucket, isDryRun bool) (storemove.Report, error) {
	ctx := command.Context()
	for {
		report, err := storemove.RetireBucket(ctx, bucket, isDryRun)
		if isDryRun || failure.CodeOf(err) != failure.Unavailable {
			return report, err
		}
		printNotice(command, "The bucket is unreachable; trying again until interrupted: %v", err)
		if !contextutil.Sleep(ctx, retireRetryInterval) {
			return report, errors.Join(context.Cause(ctx), err)
		}
	}
}
