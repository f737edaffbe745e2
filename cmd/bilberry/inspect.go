package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/tools/inspect"
)

func newInspectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "inspect KEY",
		Short: "Validate and describe one stored object",
		Long: `Validate and describe a segment, snapshot chunk, pack, manifest, archive, stream index,
name record or node record.

KEY is relative to the bucket, as restore and verify print it. No page content is shown.

FIRST and LAST are page numbers in a snapshot and txids in a segment. With --json, a
segment also lists each commit. Times are nanoseconds since the Unix epoch.`,
		Example: `  bilberry inspect production/names/shop/index.0 --store s3://backups/production
  bilberry inspect "$(bilberry restore shop --dry-run --json | jq -r '.objects[-1].key')"`,
		Args: checkArgumentCount,
		RunE: func(command *cobra.Command, arguments []string) error {
			store, err := openStore(command)
			if err != nil {
				return err
			}
			report, err := inspect.DescribeObject(command.Context(), store, arguments[0])
			if err != nil {
				return convertErrorKey(store, err)
			}
			return printObjectReport(command, report)
		},
	}
	addStoreFlag(command)
	return command
}

func printObjectReport(command *cobra.Command, report inspect.Report) error {
	rows := [][]string{{"Key", report.Key}, {"Kind", report.Kind}, {"Size", formatBytes(report.Size)}, {"Checksum", report.Checksum.String()}}
	if report.Revision > 0 {
		rows = append(rows, []string{"Revision", fmt.Sprint(report.Revision)})
	}
	for _, key := range report.DegradedCopies {
		rows = append(rows, []string{"Degraded copy", key})
	}
	if err := printResult(command, report, "%s\n", formatTable(rows)); err != nil || isJSONOutput(command) {
		return err
	}
	if report.Content != nil {
		return printJSON(command, report.Content)
	}
	rows = [][]string{{"OFFSET", "BLOCK", "FIRST", "LAST", "STORED", "UNCOMPRESSED"}}
	for _, block := range report.Blocks {
		rows = append(rows, []string{
			fmt.Sprint(block.Offset), block.Kind.String(), fmt.Sprint(block.First), fmt.Sprint(block.Last),
			formatBytes(int64(block.Size)), formatBytes(int64(block.RawSize)),
		})
	}
	return printResult(command, report, "%s", formatTable(rows))
}
