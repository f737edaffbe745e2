package main

import (
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/metrics"
)

type mirrorFlags struct {
	isOnce               bool
	shard, listen        string
	grace, scrubInterval time.Duration
}

func newStoreMirrorCommand() *cobra.Command {
	var flags mirrorFlags
	command := &cobra.Command{
		Use:   "mirror --to URL",
		Short: "Keep the history of every tenant in a second store",
		Long: `Keep the history of every tenant in a second store, which must be empty at first.

The process only reads the source, and has no state: it can be killed and started again at any time.
It ends when the target stops being a mirror of the source. "restore", "sql --store" and
"tenant list --store" read a mirror, and "cluster recover" makes a cluster of it.

` + targetFlag.getCredentialsHelp(),
		Example: `  bilberry store mirror --store s3://backups/production --to "s3://backups-west/production?region=us-west-2" --listen 127.0.0.1:9400
  bilberry store mirror --store s3://backups/production --to s3://drills/today --once`,
		Args: checkArgumentCount,
		RunE: func(command *cobra.Command, _ []string) error { return flags.runMirror(command) },
	}
	command.Flags().BoolVar(&flags.isOnce, "once", false, "make one pass, report it and exit")
	command.Flags().StringVar(&flags.shard, "shard", "0/1", "mirror only part `I/N` of the tenants, where I is from 0 to N-1")
	command.Flags().StringVar(&flags.listen, "listen", "", "serve /metrics and /status at `HOST:PORT`")
	command.Flags().DurationVar(&flags.grace, "gc-grace", mirror.DefaultGrace, "delay between removing an object's last reference in the target and deleting it")
	command.Flags().DurationVar(&flags.scrubInterval, "scrub-interval", mirror.DefaultScrubInterval,
		"time between two reads of each object in the target; --once reads none")
	setFlagCompletions(command, "scrub-interval")
	setFlagCompletions(command, "shard")
	setFlagCompletions(command, "listen")
	setFlagCompletions(command, "gc-grace")
	addStoreFlag(command)
	targetFlag.addFlags(command)
	return command
}

func (f mirrorFlags) buildOptions() (mirror.Options, error) {
	indexText, countText, _ := strings.Cut(f.shard, "/")
	index, indexErr := strconv.ParseUint(indexText, 10, 32)
	count, countErr := strconv.ParseUint(countText, 10, 32)
	switch {
	case indexErr != nil || countErr != nil || index >= count:
		return mirror.Options{}, newUsageError("--shard is %q, expected I/N with I from 0 to N-1", f.shard)
	case f.grace < time.Second:
		return mirror.Options{}, newUsageError("--gc-grace is %s, expected at least 1s", f.grace)
	case f.scrubInterval < time.Second:
		return mirror.Options{}, newUsageError("--scrub-interval is %s, expected at least 1s", f.scrubInterval)
	}
	shard := mirror.Shard{Index: uint32(index), Count: uint32(count)}
	return mirror.Options{Shard: shard, Grace: f.grace, ScrubInterval: f.scrubInterval}, nil
}

func (f mirrorFlags) runMirror(command *cobra.Command) error {
	options, err := f.buildOptions()
	if err != nil {
		return err
	}
	source, err := openStore(command)
	if err != nil {
		return err
	}
	target, err := targetFlag.openStore(command)
	if err != nil {
		return err
	}
	if err := checkEncryption(command.Context(), targetFlag.name, source); err != nil {
		return fmt.Errorf("source: %w", err)
	}
	running, err := mirror.New(command.Context(), source, target, options)
	if err != nil {
		return err
	}
	if f.listen != "" {
		server, err := serveMetrics(command.Context(), f.listen, metrics.NewMirrorHandler(running.GetStatus))
		if err != nil {
			return err
		}
		defer server.Close()
	}
	if f.isOnce {
		ctx, stopProgressBar := startProgressBar(command)
		report, err := running.RunPass(ctx)
		if stopProgressBar(); err != nil {
			return err
		}
		return errors.Join(printMirrorReport(command, report), findMirrorFailure(report))
	}
	if isJSONOutput(command) {
		slog.SetDefault(slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil)))
	}
	printNotice(command, "Mirroring until interrupted.")
	if err := running.Follow(command.Context()); err != nil {
		return err
	}
	return printMirrorReport(command, running.GetReport())
}

func printMirrorReport(command *cobra.Command, report mirror.Report) error {
	var rows [][]string
	for _, tenant := range report.Tenants {
		if tenant.State != mirror.StateCurrent {
			rows = append(rows, []string{tenant.Name, "id:" + tenant.ID.String(), string(tenant.State), tenant.Message})
		}
		for _, branch := range tenant.Branches {
			rows = append(rows, []string{tenant.Name, "id:" + tenant.ID.String(), "branch",
				fmt.Sprintf("the source has lost points that `restore --branch %d` reads from the mirror", branch)})
		}
	}
	return printResult(command, report, "Checked %s, wrote %s and copied %s (%s).\n%s",
		formatCount(report.TenantCount, "tenant"), formatCount(int(report.UpdateCount), "manifest"),
		formatCount(int(report.CopiedObjectCount), "object"), formatBytes(report.CopiedBytes), formatTable(rows))
}

// findMirrorFailure accepts a waiting tenant, which is normal until the point of a fork is mirrored.
func findMirrorFailure(report mirror.Report) error {
	if count := report.CountTenants(mirror.StateFailed); count > 0 {
		return failure.Errorf(failure.Unavailable, "%s could not be mirrored", formatCount(count, "tenant"))
	}
	if count := report.CountTenants(mirror.StateSourceBehind); count > 0 {
		return failure.Errorf(failure.Conflict, "the source has lost the latest manifest of %s, which the mirror keeps; check the URL of --store", formatCount(count, "tenant"))
	}
	return nil
}
