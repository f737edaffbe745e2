package main

import (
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

func printSQLResults(command *cobra.Command, results []client.Result) error {
	if isJSONOutput(command) {
		return printJSON(command, convertEach(results, newSQLResultDocument))
	}
	_, err := fmt.Fprint(command.OutOrStdout(), strings.Join(convertEach(results, formatSQLResult), ""))
	return err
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
