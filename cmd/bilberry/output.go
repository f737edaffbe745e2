package main

import (
	"encoding/json"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
)

// isJSONOutput reports whether --json is set.
func isJSONOutput(command *cobra.Command) bool {
	enabled, _ := command.Flags().GetBool("json")
	return enabled
}

// printJSON writes value to standard output as indented JSON.
func printJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// printResult writes value as JSON if --json is set, and the formatted text otherwise.
func printResult(command *cobra.Command, value any, format string, arguments ...any) error {
	if isJSONOutput(command) {
		return printJSON(command, value)
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), format, arguments...)
	return err
}

// printNotice writes a line to standard error, unless --json reserves that for a JSON error.
func printNotice(command *cobra.Command, format string, arguments ...any) {
	if !isJSONOutput(command) {
		command.PrintErrln(fmt.Sprintf(format, arguments...))
	}
}

// formatTable aligns the cells of rows in columns.
func formatTable(rows [][]string) string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		_, _ = fmt.Fprintln(writer, strings.Join(row, "\t"))
	}
	_ = writer.Flush() // A strings.Builder never returns an error.
	return text.String()
}

func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(max(byteCount, 0))) }

func formatCount(count int, noun string) string { return english.Plural(count, noun, "") }

func formatTime(t time.Time) string { return t.UTC().Format(time.RFC3339Nano) }
