package main

import (
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/server/client"
)

// sqlResultDocument is the --json form of one statement's result.
type sqlResultDocument struct {
	Columns          []string   `json:"columns"`
	Rows             [][]any    `json:"rows"`
	AffectedRowCount int64      `json:"affected_row_count"`
	Txid             chain.Txid `json:"txid"`
}

// maxVerboseStatements is the length up to which a script prints a line for each statement.
const maxVerboseStatements = 100

// sqlResultPrinter prints the results of one script.
type sqlResultPrinter struct {
	command *cobra.Command
	// isQuiet replaces the lines of statements without rows by one summary.
	isQuiet bool

	documents       []sqlResultDocument // nil until the node has answered
	statementCount  int
	changedRowCount int64
	txid            chain.Txid
}

func (p *sqlResultPrinter) printResults(results []client.Result) error {
	if isJSONOutput(p.command) {
		if p.documents == nil {
			p.documents = []sqlResultDocument{}
		}
		p.documents = append(p.documents, convertEach(results, newSQLResultDocument)...)
		return nil
	}
	var text strings.Builder
	for _, result := range results {
		p.statementCount, p.changedRowCount = p.statementCount+1, p.changedRowCount+result.AffectedRowCount
		p.txid = max(p.txid, result.Txid)
		if !p.isQuiet || len(result.Columns) > 0 {
			text.WriteString(formatSQLResult(result))
		}
	}
	_, err := fmt.Fprint(p.command.OutOrStdout(), text.String())
	return err
}

// finishOutput prints no summary after a failure, which may have rolled back the counted rows.
func (p *sqlResultPrinter) finishOutput(hasSucceeded bool) error {
	switch {
	case p.documents != nil:
		return printJSON(p.command, p.documents)
	case !p.isQuiet || !hasSucceeded:
		return nil
	}
	return printResult(p.command, nil, "Ran %s, %s changed, txid %d\n",
		formatCount(p.statementCount, "statement"), formatCount(int(p.changedRowCount), "row"), p.txid)
}

func convertEach[Source, Target any](sources []Source, convert func(Source) Target) []Target {
	targets := make([]Target, len(sources))
	for index, source := range sources {
		targets[index] = convert(source)
	}
	return targets
}

func newSQLResultDocument(result client.Result) sqlResultDocument {
	return sqlResultDocument{
		Columns:          convertEach(result.Columns, func(column client.Column) string { return column.Name }),
		Rows:             convertEach(result.Rows, func(row client.Values) []any { return convertEach(row, convertSQLValueToJSON) }),
		AffectedRowCount: result.AffectedRowCount,
		Txid:             result.Txid,
	}
}

func convertSQLValueToJSON(value any) any {
	switch value := value.(type) {
	case []byte:
		return map[string][]byte{"base64": value}
	case float64:
		if math.IsInf(value, 0) {
			return fmt.Sprint(value)
		}
		return json.Number(formatSQLValue(value)) // Package json would print 3.0 as 3.
	}
	return value
}

func formatSQLResult(result client.Result) string {
	if len(result.Columns) == 0 {
		return fmt.Sprintf("OK, %s changed, txid %d\n", formatCount(int(result.AffectedRowCount), "row"), result.Txid)
	}
	rows := [][]string{convertEach(result.Columns, func(column client.Column) string { return formatSQLValue(column.Name) })}
	for _, row := range result.Rows {
		rows = append(rows, convertEach(row, formatSQLValue))
	}
	return formatTable(rows)
}

// formatSQLValue quotes text that has control characters, so that stored data cannot control the terminal.
func formatSQLValue(value any) string {
	switch value := value.(type) {
	case nil:
		return "NULL"
	case []byte:
		return fmt.Sprintf("x'%x'", value)
	case float64:
		if text := fmt.Sprint(value); !strings.ContainsAny(text, ".eI") {
			return text + ".0"
		}
	case string:
		if strings.ContainsFunc(value, unicode.IsControl) {
			return strconv.Quote(value)
		}
	}
	return fmt.Sprint(value)
}
