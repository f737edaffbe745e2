package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"

	"bilberry.dev/bilberry/internal/tools/bench"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// benchFlags holds the flags of one scenario.
type benchFlags struct {
	options     bench.Options
	clusterPath string
}

func (f *benchFlags) register(flags *pflag.FlagSet, scenario bench.Scenario) {
	o := &f.options
	flags.Uint64Var(&o.Seed, "seed", 0, "seed of the data and the load (default random)")
	flags.IntVar(&o.TenantCount, "tenants", o.TenantCount, "number of tenants")
	flags.Float64Var(&o.RateScale, "rate-scale", o.RateScale, "factor for every tenant's transaction rate")
	flags.Float64Var(&o.SizeScale, "size-scale", o.SizeScale, "factor for every tenant's size")
	flags.DurationVar(&o.Duration, "duration", o.Duration, "length of the measured interval")
	flags.DurationVar(&o.WarmUp, "warm-up", o.WarmUp, "time before the measured interval")
	flags.IntVar(&o.VerifyCount, "verify-tenants", o.VerifyCount, "largest number of tenants to restore and check")
	flags.StringVar(&o.Directory, "dir", o.Directory, "parent directory of the temporary data")
	flags.StringVar(&o.OutputDirectory, "output-dir", "", "parent directory of the restored files (default --dir)")
	flags.BoolVar(&o.KeepsData, "keep", false, "keep the temporary data and logs")
	flags.IntVar(&o.NodeCount, "nodes", o.NodeCount, "number of nodes to start")
	flags.StringVar(&o.StoreProfile, "store-profile", o.StoreProfile, "latency and limits of the emulator to start: s3 or none")
	flags.StringVar(&o.Binary, "binary", "", "`PATH` of the bilberry executable to measure (default this one)")
	flags.StringVar(&o.Transport, "transport", o.Transport, "how SQL is sent: http or websocket")
	flags.StringVar(&o.Entry, "entry", o.Entry, "node that receives SQL: owner, random, or other (never the owner)")
	addSettingsFlag(flags, &o.Settings)
	if scenario.SupportsLitestream {
		flags.StringArrayVar(&o.LitestreamPaths, "litestream", nil, "also measure the Litestream executable at `PATH`; may be repeated")
		flags.StringSliceVar(&o.SystemNames, "systems", nil, "measure only the systems with these `NAMES`, such as bilberry,litestream@250ms (default all)")
	}
	if !scenario.NeedsOwnCluster {
		flags.StringVar(&f.clusterPath, "cluster", "", "cluster.json `FILE` of a running cluster, in which the tenants remain afterwards")
	}
	if scenario.Name == "workloads" {
		flags.BoolVar(&o.IncludesHeldOut, "held-out", false, "include the held-out workloads, which tuning must not use")
	} else if scenario.Name != "point-in-time" {
		flags.StringVar(&o.Workload, "workload", o.Workload, "oltp, append, indexed, queue, large-values or search; held out: documents or counters")
	}
	if scenario.Name == "fleet" || scenario.Name == "dense" {
		flags.DurationVar(&o.PollInterval, "poll-interval", o.PollInterval,
			"time between polls of a node's positions, if above 20ms; it adds to the measured lag")
	}
	if slices.Contains([]string{"one-server", "workloads", "churn", "fork-burst"}, scenario.Name) {
		flags.StringVar(&o.ProfileDirectory, "profile-dir", "", "directory in which to save the nodes' CPU profiles")
	}
	f.registerScenarioFlags(flags, scenario.Name)
}

func (f *benchFlags) registerScenarioFlags(flags *pflag.FlagSet, scenarioName string) {
	o := &f.options
	registerSize := func(name, subject string) {
		flags.Func(name, fmt.Sprintf("`SIZE` of %s (default %s)", subject, humanize.Bytes(uint64(o.SizeBytes))), f.parseSize)
	}
	switch scenarioName {
	case "bulk":
		registerSize("size", "the bulk transaction")
	case "restore":
		registerSize("size", "the database")
	case "point-in-time":
		registerSize("size", "the database")
		flags.Lookup("tenants").Usage = "number of expiring forks"
		flags.Int64Var(&o.TransactionCount, "transactions", 0,
			"transactions to commit first (default one for each 3 KB of --size, at least 10,000)")
		flags.IntVar(&o.SampleCount, "samples", o.SampleCount, "number of queries, of forks and of rewinds")
		flags.StringSliceVar(&o.Operations, "operations", o.Operations, "operations to measure")
		flags.StringVar(&o.ClusterDirectory, "cluster-dir", "",
			"directory that keeps the cluster, so that a run with the same --seed and --size continues its history")
	case "fork-burst":
		registerSize("size", "each source")
		flags.Lookup("tenants").Usage = "number of forks"
		flags.IntVar(&o.SourceCount, "sources", 0, "number of tenants that are forked (default one for each fork)")
	case "churn":
		flags.Lookup("tenants").Usage = "number of other tenants that commit meanwhile"
		flags.IntVar(&o.ClientCount, "clients", o.ClientCount, "number of clients, each with one request at a time")
	case "restart":
		registerSize("size", "the busy tenant")
	case "machine-loss":
		registerSize("size", "the busy tenant")
		flags.BoolVar(&o.IsLossSilent, "silent", false, "freeze the owner instead of killing it")
		flags.Lookup("cluster").Usage += "; fail its first node yourself, after the warm-up"
	case "dense-loss", "zone-loss":
		flags.IntVar(&o.ActivePercent, "active-percent", o.ActivePercent, "share of the tenants that commit during the loss")
	case "outage":
		flags.DurationVar(&o.OutageDuration, "outage", o.OutageDuration, "length of the outage, which is added to --duration")
	case "cpu-starvation":
		flags.IntVar(&o.CoreCount, "cores", o.CoreCount, "number of cores that the node shares with two busy loops each")
	case "clients":
		flags.IntVar(&o.CoreCount, "cores", 0, "number of cores of the node (default all)")
		flags.StringSliceVar(&o.Patterns, "patterns", o.Patterns, "client patterns to measure")
	case "throughput":
		flags.IntVar(&o.CoreCount, "cores", 0, "number of cores of the node (default all)")
		flags.Float64Var(&o.StartRate, "start-rate", o.StartRate, "transactions per second of the first step")
	case "fleet":
		registerSize("max-size", "the largest tenant")
		flags.Float64Var(&o.ForkRate, "fork-rate", o.ForkRate, "forks per second, over all shards")
		flags.Float64Var(&o.CreateRate, "create-rate", o.CreateRate, "created tenants per second, over all shards")
		flags.StringVar(&o.Phase, "phase", o.Phase, "prepare creates the tenants, assign writes --owners, run applies the load; all is prepare and run")
		flags.StringVar(&o.OwnersPath, "owners", "", "`FILE` of the tenants' owners, with which all shards divide the tenants alike")
		flags.Func("shard", "act as load generator `I/N`, with I from 1 to N", f.parseShard)
		flags.TimeVar(&o.StartAt, "start-at", time.Time{}, []string{time.RFC3339}, "RFC 3339 time at which every shard starts its warm-up")
	}
}

func (f *benchFlags) parseSize(text string) error {
	sizeBytes, err := humanize.ParseBytes(text)
	if err != nil || sizeBytes == 0 || sizeBytes > math.MaxInt64 {
		return errors.New("expected a positive size such as 500MB")
	}
	f.options.SizeBytes = int64(sizeBytes)
	return nil
}

func (f *benchFlags) parseShard(text string) error {
	numberText, countText, _ := strings.Cut(text, "/")
	number, numberErr := strconv.Atoi(numberText)
	count, countErr := strconv.Atoi(countText)
	if numberErr != nil || countErr != nil {
		return errors.New("expected I/N, such as 1/4")
	}
	f.options.Shard = bench.Shard{Number: number, Count: count}
	return nil
}

func (f *benchFlags) completeOptions() (err error) {
	if f.options.Binary == "" {
		f.options.Binary, err = os.Executable()
	} else {
		f.options.Binary, err = filepath.Abs(f.options.Binary)
	}
	if err != nil || f.clusterPath == "" {
		return err
	}
	f.options.Cluster = new(devcluster.Info)
	if err := readBenchInput(f.clusterPath, f.options.Cluster); err != nil {
		return err
	}
	return markUsageError(f.options.Cluster.CheckValues())
}
