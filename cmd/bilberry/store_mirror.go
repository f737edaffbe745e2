package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/base/failure"
)

type mirrorFlags struct {
	isOnce        bool
	shard, listen string
	grace         time.Duration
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
	command.Flags().StringVar(&flags.listen, "listen", "", "serve /metrics at `HOST:PORT`")
	command.Flags().DurationVar(&flags.grace, "gc-grace", mirror.DefaultGrace, "delay between removing an object's last reference in the target and deleting it")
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
	}
	return mirror.Options{Shard: mirror.Shard{Index: uint32(index), Count: uint32(count)}, Grace: f.grace}, nil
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
	running, err := mirror.New(command.Context(), source, target, options)
	if err != nil {
		return err
	}
	if f.listen != "" {
		server, err := serveMirrorMetrics(command.Context(), f.listen, running)
		if err != nil {
			return newUsageError("--listen: %w", err)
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

// serveMirrorMetrics shows no tenant names, so it needs no token.
func serveMirrorMetrics(ctx context.Context, address string, running *mirror.Mirror) (*http.Server, error) {
	registry := prometheus.NewRegistry()
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bilberry_mirror_lag_seconds", Help: "Age of the oldest published commit or manifest change that the mirror may lack.",
	}, func() float64 { return running.GetLag().Seconds() })
	for _, state := range []mirror.State{mirror.StateWaiting, mirror.StateSourceBehind, mirror.StateFailed} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "bilberry_mirror_outdated_tenants", Help: "Tenants whose last attempt ended in the state.", ConstLabels: prometheus.Labels{"state": string(state)},
		}, func() float64 { return float64(running.GetReport().CountTenants(state)) })
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "bilberry_mirror_branches", Help: "Former manifests that are kept because the source has lost their points.",
	}, func() float64 { return float64(running.GetReport().CountBranches()) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "bilberry_mirror_copied_bytes_total", Help: "Bytes of the objects that this process has uploaded.",
	}, func() float64 { return float64(running.GetReport().CopiedBytes) })

	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	server := &http.Server{Handler: routes, ReadHeaderTimeout: 10 * time.Second}
	go func() { _ = server.Serve(listener) }() // It returns when the server is closed.
	return server, nil
}
