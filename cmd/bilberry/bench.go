package main

import (
	"encoding/json"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/tools/bench"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func newBenchCommand() *cobra.Command {
	scenarios := bench.ListScenarios()
	command := newScenarioCommand(scenarios[0])
	command.Use = "bench"
	command.Short = "Measure backup lag, latency, restore speed and cost"
	command.Long = `Measure backup lag, latency, restore speed and cost. Without a subcommand it runs one-server.

A scenario starts its own local cluster unless --cluster names a running one. It restores sampled
points from the store alone, and fails if one is wrong or lacks an acknowledged write.`
	command.Example = `  bilberry bench
  bilberry bench --size-scale 0.1 --duration 20s --set acknowledge=store --json
  bilberry bench restore --size 4GB --litestream ./litestream`
	for _, scenario := range scenarios {
		command.AddCommand(newScenarioCommand(scenario))
	}
	command.AddCommand(newBenchMergeCommand())
	command.PersistentFlags().Bool("details", false, "also print lag and errors by 10 s window and by owner")
	return command
}

func newScenarioCommand(scenario bench.Scenario) *cobra.Command {
	flags := &benchFlags{options: scenario.GetDefaults()}
	command := &cobra.Command{
		Use:     scenario.Name,
		Short:   scenario.Description,
		Example: "  bilberry bench " + scenario.Name + " --size-scale 0.1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := flags.completeOptions(); err != nil {
				return err
			}
			report, err := scenario.Run(command.Context(), flags.options)
			if report == nil {
				return err
			}
			return printBenchReport(command, report)
		},
	}
	flags.register(command.Flags(), scenario)
	setFlagCompletions(command, "store-profile", emulator.ProfileS3, emulator.ProfileNone)
	return command
}

func newBenchMergeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "merge REPORT...",
		Short:   "Combine the JSON reports of all shards of a fleet run",
		Example: "  bilberry bench merge --details shard-*.json",
		Args:    checkArgumentCount,
		RunE: func(command *cobra.Command, paths []string) error {
			reports := make([]*bench.Report, len(paths))
			for index, path := range paths {
				reports[index] = new(bench.Report)
				if err := readBenchInput(path, reports[index]); err != nil {
					return err
				}
			}
			merged, err := bench.MergeReports(reports)
			if err != nil {
				return markUsageError(err)
			}
			return printBenchReport(command, merged)
		},
	}
}

// printBenchReport prints report and then fails if it is void.
func printBenchReport(command *cobra.Command, report *bench.Report) error {
	isDetailed, _ := command.Flags().GetBool("details")
	if err := printResult(command, report, "%s", report.FormatText(isDetailed)); err != nil || report.VoidReason == "" {
		return err
	}
	return errors.New("the run is void: " + report.VoidReason)
}

func readBenchInput(path string, document any) error {
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, document)
	}
	if err != nil {
		return newUsageError("read %s: %w", path, err)
	}
	return nil
}
