package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/tools/checker"
	"bilberry.dev/bilberry/internal/tools/checker/judge"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func newCheckCommand() *cobra.Command {
	options := checker.NewDefaultOptions()
	command := &cobra.Command{
		Use:   "check",
		Short: "Test the guarantees from outside, under load and faults",
		Long: `Start a local cluster, load it, inject a seeded schedule of faults, and judge the recorded
requests and replies against the guarantees. The exit code is 1 after any violation, and after
a run with too little load or too few faults.

With --cluster it loads a running cluster instead, while another program injects faults.
That leaves tenants named check-* in the cluster.`,
		Example: `  bilberry check
  bilberry check --seed 7 --clusters 4 --duration 5m --dir results
  bilberry check --cluster cluster.json --duration 10m --fault-log faults.txt
  bilberry check judge results/seed-7/history.jsonl`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runCheck(command, options) },
	}
	addCheckFlags(command, &options)
	command.AddCommand(&cobra.Command{
		Use: "judge FILE...", Short: "Judge recorded histories again", Args: checkArgumentCount, RunE: judgeHistories,
		Example: "  bilberry check judge results/seed-1/history.jsonl",
	})
	return command
}

func addCheckFlags(command *cobra.Command, options *checker.Options) {
	flags, load, minimums := command.Flags(), &options.Load, &options.Minimums
	flags.StringVar(&options.OutputDirectory, "dir", "", "output directory for histories and logs (default: a new temporary directory)")
	flags.StringVar(&options.Binary, "binary", "", "bilberry executable to test (default: this one)")
	flags.Uint64Var(&options.Seed, "seed", options.Seed, "seed of the first cluster's fault schedule and SQL")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "length of the load and faults, before the final audit")
	flags.DurationVar(&options.LivenessTimeout, "liveness-timeout", options.LivenessTimeout, "time allowed for each recovery")
	flags.IntVar(&options.ClusterCount, "clusters", options.ClusterCount, "number of clusters to check, with consecutive seeds")
	flags.IntVar(&options.Concurrency, "concurrency", options.Concurrency, "number of clusters at a time; each needs about 4 cores")
	flags.IntVar(&options.NodeCount, "nodes", options.NodeCount, "nodes per cluster")
	flags.IntVar(&options.TenantCount, "tenants", options.TenantCount, "initial tenants per cluster")
	flags.Float64Var(&load.WriteRate, "write-rate", load.WriteRate, "writes per second and cluster")
	flags.Float64Var(&load.RestoreRate, "restore-rate", load.RestoreRate, "restores per second and cluster")
	flags.StringVar(&options.StoreProfile, "store-profile", options.StoreProfile, "latency and limits of the emulator: s3 or none")
	addSettingsFlag(flags, &options.Settings)
	setFlagCompletions(command, "store-profile", emulator.ProfileS3, emulator.ProfileNone)
	flags.StringVar(&options.ClusterPath, "cluster", "", "cluster.json `FILE` of a running cluster to check")
	flags.StringVar(&options.FaultLogPath, "fault-log", "", "with --cluster: `FILE` with a line for each injected fault, read after the run")
	flags.BoolVar(&options.InjectsStoreFaults, "store-faults", false, "with --cluster: also send fault rules to its emulator")
	flags.IntVar(&minimums.FaultCount, "min-faults", minimums.FaultCount, "minimum process and network faults per cluster")
	flags.IntVar(&minimums.RestoreCount, "min-restores", minimums.RestoreCount, "minimum checked restores per cluster")
	flags.IntVar(&minimums.WriteCount, "min-writes", minimums.WriteCount, "minimum acknowledged writes per cluster")
	flags.IntVar(&minimums.TenantCount, "min-tenants", minimums.TenantCount, "minimum restored tenants per cluster")
	flags.IntVar(&minimums.OverlappingDamageCount, "min-overlapping-damage", minimums.OverlappingDamageCount,
		"minimum objects damaged during a process or network fault, per cluster")
	for _, localFlag := range []string{"clusters", "nodes", "store-profile", "set", "min-overlapping-damage"} {
		command.MarkFlagsMutuallyExclusive("cluster", localFlag)
	}
}

func runCheck(command *cobra.Command, options checker.Options) (err error) {
	for _, path := range []string{options.Binary, options.ClusterPath} {
		if _, err := os.Stat(path); path != "" && err != nil {
			return markUsageError(err)
		}
	}
	if options.Binary == "" {
		options.Binary, err = os.Executable()
	}
	if options.OutputDirectory == "" && err == nil {
		options.OutputDirectory, err = os.MkdirTemp("", "bilberry-check-")
	}
	if err != nil {
		return err
	}
	printNotice(command, "Recording %s of load and a final audit in %s", options.Duration, options.OutputDirectory)
	reports, err := checker.RunCampaign(command.Context(), options)
	if len(reports) == 0 {
		return err
	}
	return errors.Join(err, printCheckReports(command, reports))
}

func judgeHistories(command *cobra.Command, paths []string) (err error) {
	reports := make([]*judge.Report, len(paths))
	for index, path := range paths {
		if reports[index], err = judge.CheckFile(path); reports[index] == nil {
			return markUsageError(err) // The file is not a readable history.
		} else if err != nil {
			return err
		}
	}
	return printCheckReports(command, reports)
}
