package main

import (
	"encoding/json"
	"fmt"
	"strings"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/catalog"
)

const maxPrintedAnswerRows = 20

// bisectReport is the result of tenant bisect. Before and After are nil if it found no change.
type bisectReport struct {
	FromTxid chain.Txid `json:"from_txid"`
	ToTxid   chain.Txid `json:"to_txid"`
	// The range has PointCount restorable txids, and the query ran at ReadCount of them.
	PointCount  int            `json:"point_count"`
	ReadCount   int            `json:"read_count"`
	Answer      queryAnswer    `json:"answer"` // at ToTxid
	Before      *answeredPoint `json:"before"`
	After       *answeredPoint `json:"after"`
	ForkCommand string         `json:"fork_command,omitempty"`
}

type answeredPoint struct {
	adminapi.Receipt
	Answer queryAnswer `json:"answer"`
}

// MarshalJSON writes columns and rows as the sql command does, or the error.
func (a queryAnswer) MarshalJSON() ([]byte, error) {
	if a.sqlError != "" {
		return json.Marshal(map[string]any{"error": a.sqlError})
	}
	document := newSQLResultDocument(a.result)
	return json.Marshal(map[string]any{"columns": document.Columns, "rows": document.Rows})
}

func formatBisectReport(report bisectReport) string {
	coverage := fmt.Sprintf("Read %d of %s from txid %d to %d.\n",
		report.ReadCount, formatCount(report.PointCount, "restorable point"), report.FromTxid, report.ToTxid)
	before, after := report.Before, report.After
	if after == nil {
		if report.ReadCount < report.PointCount {
			coverage += "The answer may have differed between them; narrow the range to read more closely.\n"
		}
		return fmt.Sprintf("Found no change. Each point that was read gives:\n%s\n%s", formatAnswer(report.Answer), coverage)
	}
	summary := fmt.Sprintf("The answer changed at txid %d.", after.Txid)
	if after.Txid > before.Txid+1 {
		summary = fmt.Sprintf("The answer changed at one of txids %d to %d. Only the last of them is restorable.",
			before.Txid+1, after.Txid)
	}
	return fmt.Sprintf("%s\n\nBefore: %s\nAfter: %s\n%s"+
		"If the answer changed several times, this is only one of the changes.\nFork to just before it with:\n  %s\n",
		summary, formatAnsweredPoint(before), formatAnsweredPoint(after), coverage, report.ForkCommand)
}

func formatAnsweredPoint(point *answeredPoint) string {
	return fmt.Sprintf("txid %d, committed %s\n%s", point.Txid, formatTime(point.Timestamp), formatAnswer(point.Answer))
}

func formatAnswer(answer queryAnswer) string {
	result, text := answer.result, "(no rows)"
	switch rowCount := len(result.Rows); {
	case answer.sqlError != "":
		text = "Error: " + formatSQLValue(answer.sqlError)
	case rowCount > maxPrintedAnswerRows:
		result.Rows = result.Rows[:maxPrintedAnswerRows]
		text = fmt.Sprintf("%s(--json prints all %d rows)", formatSQLResult(result), rowCount)
	case rowCount > 0:
		text = strings.TrimSuffix(formatSQLResult(result), "\n")
	}
	return "  " + strings.ReplaceAll(text, "\n", "\n  ") + "\n"
}

func formatForkCommand(tenant string, txid chain.Txid) string {
	name := fmt.Sprintf("%s-%d", tenant, txid)
	if catalog.ValidateName(name) != nil { // It is too long.
		name = fmt.Sprintf("fork-%d", txid)
	}
	return fmt.Sprintf("bilberry tenant fork %s %s --txid %d", tenant, name, txid)
}
