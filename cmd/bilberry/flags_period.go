package main

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// This file has what the commands that read the logs in the store share.

func addPeriodFlags(command *cobra.Command) {
	for _, flag := range [][2]string{
		{"from-time", "start at `TIME`, such as \"2026-03-01 14:03:07 +01:00\" or \"10m ago\""}, {"to-time", "end at `TIME`"},
		{"since", "the same as --from-time `TIME`"}, {"until", "the same as --to-time `TIME`"},
	} {
		command.Flags().String(flag[0], "", flag[1])
		setFlagCompletions(command, flag[0])
	}
	command.MarkFlagsMutuallyExclusive("since", "from-time")
	command.MarkFlagsMutuallyExclusive("until", "to-time")
}

// parsePeriodFlags returns nil for an absent time.
func parsePeriodFlags(command *cobra.Command) (from, to *time.Time, _ error) {
	for name, target := range map[string]**time.Time{"from-time": &from, "since": &from, "to-time": &to, "until": &to} {
		instant, err := parseTimeFlag(command, name)
		if err != nil {
			return nil, nil, err
		}
		*target = cmp.Or(instant, *target)
	}
	return from, to, nil
}

// parseTenantFlag refuses a --tenant that no tenant can have as its name, whose report would be empty.
func parseTenantFlag(command *cobra.Command) (string, error) {
	name, err := parseNameFlag(command, "tenant")
	if name != "" {
		err = catalog.ValidateName(name)
	}
	return name, err
}

// parseNameFlag returns "" for an absent flag.
func parseNameFlag(command *cobra.Command, name string) (string, error) {
	value := command.Flag(name).Value.String()
	if value == "" && command.Flags().Changed(name) {
		return "", newUsageError("--%s is empty, expected a name", name)
	}
	return value, nil
}

// bindLogAction makes command ask a node, or with --store read a bucket or a mirror.
func bindLogAction(
	command *cobra.Command,
	readCluster func(context.Context, *client.Client) (commandOutput, error),
	readStore func(context.Context, objectstore.Store) (commandOutput, error),
) *cobra.Command {
	bindClusterAction(command, func(ctx context.Context, cluster *client.Client, _ []string) (commandOutput, error) {
		return readCluster(ctx, cluster)
	})
	addStoreFlag(command)
	command.Flag("store").Usage = "read the store at `URL` instead of asking a node"
	command.MarkFlagsMutuallyExclusive("store", "url")
	readThroughNode := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !command.Flags().Changed("store") {
			return readThroughNode(command, arguments)
		}
		store, err := openStore(command)
		if err != nil {
			return err
		}
		// A mistyped URL must not look like an empty log.
		if _, err := clusterrecord.Read(command.Context(), store); clusterrecord.IsLost(err) {
			if err := catalog.CheckHasTenants(command.Context(), store); err != nil {
				return err
			}
		}
		output, err := readStore(command.Context(), store)
		if err != nil {
			return err
		}
		return printResult(command, output.value, "%s", output.text)
	}
	return command
}

func addReportGaps(whole *adminapi.ReportGaps, page adminapi.ReportGaps) {
	whole.UnconfirmedNodes = append(whole.UnconfirmedNodes, page.UnconfirmedNodes...)
	whole.DamagedObjects = slices.Compact(slices.Sorted(slices.Values(append(whole.DamagedObjects, page.DamagedObjects...))))
}

// finishReport returns output. If gaps has damaged objects, it prints output and fails.
func finishReport(command *cobra.Command, output commandOutput, gaps adminapi.ReportGaps) (commandOutput, error) {
	if len(gaps.UnconfirmedNodes) > 0 {
		printNotice(command, "No answer from %s, whose latest records may be missing.", strings.Join(gaps.UnconfirmedNodes, ", "))
	}
	if len(gaps.DamagedObjects) == 0 {
		return output, nil
	}
	return commandOutput{}, cmp.Or(printResult(command, output.value, "%s", output.text), error(failure.Errorf(failure.ObjectCorrupt,
		"records may be missing, because these objects are damaged: %s", strings.Join(gaps.DamagedObjects, ", "))))
}
