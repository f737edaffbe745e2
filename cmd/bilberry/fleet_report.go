package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/fleetjob"
)

const fleetProgressInterval = 2 * time.Second

// newFleetProgressPrinter writes whole lines, which also suit the log of a pipeline.
func newFleetProgressPrinter(command *cobra.Command) func(finishedCount, tenantCount int) {
	var mutex sync.Mutex
	printedAt := time.Now()
	return func(finishedCount, tenantCount int) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(printedAt) >= fleetProgressInterval {
			printedAt = time.Now()
			printNotice(command, "%d of %s", finishedCount, formatCount(tenantCount, "tenant"))
		}
	}
}

func formatFleetReport(report fleetjob.Report) string {
	isRestore := report.Kind == fleetjob.KindRestore
	rows := [][]string{{"TENANT", "STATE", "TXID"}}
	if isRestore {
		rows[0] = append(rows[0], "UNDO TXID", "DISCARDED COMMITS")
	}
	var notes strings.Builder
	for _, result := range report.Tenants {
		row := []string{result.Name, string(result.State), "-", "-", "-"}
		if result.Receipt != nil {
			row[2] = fmt.Sprint(result.Receipt.Txid)
		}
		if result.UndoTxid != nil {
			row[3], row[4] = fmt.Sprint(*result.UndoTxid), formatOptionalCount(result.DiscardedCommitCount)
		}
		if result.UnknownCountReason != "" {
			fmt.Fprintf(&notes, "%s: %s\n", result.Name, result.UnknownCountReason)
		}
		if rows = append(rows, row[:len(rows[0])]); result.Error != nil {
			fmt.Fprintf(&notes, "%s: %s\n", result.Name, result.Error)
		}
	}
	text := formatTable(rows) + notes.String() + summarizeFleetReport(report) + "\n"
	if report.Journal != "" && !report.DryRun && !report.IsUndo {
		text += fmt.Sprintf("Undo with: bilberry fleet undo --journal %s --force\n", quoteShellWord(report.Journal))
	}
	return text
}

func formatOptionalCount(count *uint64) string {
	if count == nil {
		return "unknown"
	}
	return fmt.Sprint(*count)
}

// quoteShellWord returns word as a POSIX shell reads it back.
func quoteShellWord(word string) string {
	if !strings.ContainsAny(word, " \t\n'\"\\$`&|;<>()*?[]{}#~!") {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

func summarizeFleetReport(report fleetjob.Report) string {
	verb, pastVerb := "restore", "Restored"
	if report.Kind == fleetjob.KindMark {
		if verb, pastVerb = "mark", "Marked"; report.IsUndo {
			verb, pastVerb = "unmark", "Unmarked"
		}
	}
	counts := report.StateCounts
	text := fmt.Sprintf("%s %s", pastVerb, formatCount(counts[fleetjob.StateDone], "tenant"))
	if report.DryRun {
		text = fmt.Sprintf("Would %s %s", verb, formatCount(counts[fleetjob.StatePlanned], "tenant"))
	}
	for _, state := range []fleetjob.State{fleetjob.StateDoneEarlier, fleetjob.StateUnchanged, fleetjob.StateFailed} {
		if counts[state] > 0 {
			text += fmt.Sprintf("; %d %s", counts[state], strings.ReplaceAll(string(state), "_", " "))
		}
	}
	if report.Kind == fleetjob.KindRestore {
		text += ". Discarded commits in total: " + formatOptionalCount(report.DiscardedCommitCount)
	}
	return text + "."
}

// findFleetFailure returns an error with the code of the first failed tenant, or nil.
func findFleetFailure(report fleetjob.Report) error {
	index := slices.IndexFunc(report.Tenants, func(result fleetjob.Result) bool { return result.Error != nil })
	if index < 0 {
		return nil
	}
	first, advice := report.Tenants[index], ""
	if report.Journal != "" && !report.DryRun {
		advice = fmt.Sprintf("; the same command with --journal %s repeats only those", quoteShellWord(report.Journal))
	}
	return failure.Errorf(first.Error.Code, "%d of %s failed%s. The first is %s: %s", report.StateCounts[fleetjob.StateFailed],
		formatCount(len(report.Tenants), "tenant"), advice, first.Name, first.Error.Message)
}
