package main

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/server/client"
)

const promptHelp = `End each statement with a semicolon. Ctrl-C cancels it. Exit with .quit or Ctrl-D.
.tables and .schema show the tables, or those that match a LIKE pattern.`

// dotCommandPattern captures a command's name and its argument.
var dotCommandPattern = regexp.MustCompile(`^\s*(\.\w*)\s*(.*?)[\s;]*$`)

const schemaFilter = ` FROM sqlite_schema WHERE tbl_name LIKE ? AND name NOT GLOB 'sqlite_*'`

var dotCommandQueries = map[string]string{
	".tables": `SELECT name` + schemaFilter + ` AND type IN ('table', 'view') ORDER BY name`,
	".schema": `SELECT sql || ';' AS sql` + schemaFilter + ` ORDER BY rowid`,
}

func runDotCommand(ctx context.Context, command *cobra.Command, stream *client.Stream, name, pattern string) error {
	query, found := dotCommandQueries[name]
	if !found {
		if name != ".help" {
			command.PrintErrf("Error: unknown command %q\n", name)
		}
		command.PrintErrln(promptHelp)
		return nil
	}
	arguments := client.Values{cmp.Or(strings.Trim(pattern, `'"`), "%")}
	results, err := stream.ExecuteBatch(ctx, []client.Statement{{SQL: query, Arguments: arguments}})
	if err != nil {
		return err
	}
	var text strings.Builder
	for _, row := range results[0].Rows {
		// A definition keeps its line breaks and tabs. Other control characters are quoted.
		for line := range strings.Lines(fmt.Sprint(row[0])) {
			fields := strings.Split(strings.TrimRight(line, "\r\n"), "\t")
			fields = convertEach(fields, func(field string) string { return formatSQLValue(field) })
			text.WriteString(strings.Join(fields, "\t") + "\n")
		}
	}
	return printResult(command, convertEach(results, newSQLResultDocument), "%s", &text)
}
