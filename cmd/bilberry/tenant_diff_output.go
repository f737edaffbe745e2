package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/mailru/easyjson/jlexer"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// diffPrinter prints a diff a page at a time, so that its memory is bounded. A bufio.Writer keeps its first error for Flush.
type diffPrinter interface {
	printPage(output *bufio.Writer, page adminapi.DiffPage) error
	printEnd(output *bufio.Writer, isTruncated bool)
}

type diffSQLPrinter struct{}

func (diffSQLPrinter) printPage(output *bufio.Writer, page adminapi.DiffPage) error {
	_, err := output.WriteString(page.SQL)
	return err
}

func (diffSQLPrinter) printEnd(*bufio.Writer, bool) {}

// diffJSONPrinter prints one document, with a line for each change. After an error it is incomplete.
type diffJSONPrinter struct {
	isSQL, hasStarted, hasChanges bool
}

func (p *diffJSONPrinter) printPage(output *bufio.Writer, page adminapi.DiffPage) (err error) {
	encode := func(value any) []byte {
		var buffer bytes.Buffer
		encoder := json.NewEncoder(&buffer)
		encoder.SetEscapeHTML(false)
		err = cmp.Or(err, encoder.Encode(value))
		return bytes.TrimSuffix(buffer.Bytes(), []byte("\n"))
	}
	if !p.hasStarted {
		p.hasStarted = true
		fmt.Fprintf(output, "{\n  \"from\": %s,\n  \"to\": %s,\n  \"schema_changes\": %s,\n  %s",
			encode(page.From), encode(page.To), encode(page.SchemaChanges), map[bool]string{true: `"sql": "`, false: `"changes": [`}[p.isSQL])
	}
	if p.isSQL {
		quoted := encode(page.SQL)
		_, _ = output.Write(quoted[1 : len(quoted)-1])
	}
	for _, change := range page.Changes {
		if p.hasChanges {
			_ = output.WriteByte(',')
		}
		p.hasChanges = true
		// The encoder would validate the rows again, which takes as long as reading them.
		fmt.Fprintf(output, "\n    {\"table\":%s,", encode(change.Table))
		if change.VirtualTable != "" {
			fmt.Fprintf(output, `"virtual_table":%s,`, encode(change.VirtualTable))
		}
		fmt.Fprintf(output, `"operation":%q,"key":%s,"before":%s,"after":%s}`, change.Operation, change.Key, change.Before, change.After)
	}
	return err
}

func (p *diffJSONPrinter) printEnd(output *bufio.Writer, isTruncated bool) {
	end := "]"
	if p.isSQL {
		end = `"`
	} else if p.hasChanges {
		end = "\n  ]"
	}
	fmt.Fprintf(output, "%s,\n  \"truncated\": %t\n}\n", end, isTruncated)
}

// maxDiffValueLength is the number of characters of a value that the table shows.
const maxDiffValueLength = 60

type diffTablePrinter struct {
	from, to          adminapi.Receipt
	schemaChangeCount int
	// rowCounts has the number of rows by operation. It is nil until the heading has been printed.
	rowCounts map[string]int
}

func (p *diffTablePrinter) printPage(output *bufio.Writer, page adminapi.DiffPage) error {
	p.from, p.to, p.schemaChangeCount = page.From, page.To, p.schemaChangeCount+len(page.SchemaChanges)
	for _, change := range page.SchemaChanges {
		fmt.Fprintln(output, change.Operation, change.Type, formatSQLValue(change.Name))
		for index, sql := range []*string{change.Before, change.After} {
			if sql != nil {
				fmt.Fprintln(output, " ", "-+"[index:index+1], formatSQLValue(strings.Join(strings.Fields(*sql), " ")))
			}
		}
	}
	var rows [][]string
	if p.rowCounts == nil && len(page.Changes) > 0 {
		p.rowCounts, rows = map[string]int{}, [][]string{{"TABLE", "OPERATION", "KEY", "VALUES"}}
	}
	for _, change := range page.Changes {
		key, keyError := decodeDiffRow(change.Key)
		before, beforeError := decodeDiffRow(change.Before)
		after, afterError := decodeDiffRow(change.After)
		if err := cmp.Or(keyError, beforeError, afterError); err != nil {
			return fmt.Errorf("decode a row of table %q: %w", change.Table, err)
		}
		var values string
		if change.Operation == "update" {
			values = formatUpdatedColumns(before, after)
		} else {
			values = formatDiffColumns(slices.DeleteFunc(append(before, after...), func(column diffColumn) bool { return slices.Contains(key, column) }))
		}
		rows = append(rows, []string{formatSQLValue(change.Table), change.Operation, formatDiffColumns(key), values})
		p.rowCounts[change.Operation]++
	}
	_, err := output.WriteString(formatTable(rows))
	return err
}

func (p *diffTablePrinter) printEnd(output *bufio.Writer, isTruncated bool) {
	fmt.Fprintf(output, "From txid %d to %d: %s inserted, %d updated, %d deleted; %s.\n", p.from.Txid, p.to.Txid,
		formatCount(p.rowCounts["insert"], "row"), p.rowCounts["update"], p.rowCounts["delete"], formatCount(p.schemaChangeCount, "schema change"))
	if isTruncated {
		fmt.Fprintln(output, "--limit ended the list; more rows may differ.")
	}
}

// diffColumn is a member of a row. Its value is JSON, because the table formats few of them.
type diffColumn struct{ name, value string }

func decodeDiffRow(row json.RawMessage) (columns []diffColumn, _ error) {
	lexer := jlexer.Lexer{Data: row}
	if lexer.IsNull() {
		return nil, nil
	}
	for lexer.Delim('{'); !lexer.IsDelim('}'); lexer.WantComma() {
		name := lexer.String()
		lexer.WantColon()
		columns = append(columns, diffColumn{formatSQLValue(name), string(lexer.Raw())})
	}
	return columns, lexer.Error()
}

// formatDiffValue returns a number, and anything that it cannot decode, as it is.
func formatDiffValue(value string) string {
	var text string
	var encoded adminapi.EncodedValue
	switch {
	case value == "null":
		return "NULL"
	case value[0] == '"' && json.Unmarshal([]byte(value), &text) == nil:
		return fmt.Sprintf("%q", text)
	case value[0] != '{' || json.Unmarshal([]byte(value), &encoded) != nil:
		return value
	case encoded.Type == "float":
		return encoded.Value
	case encoded.Type == "text":
		return fmt.Sprintf("%q", encoded.Base64)
	}
	return formatSQLValue(encoded.Base64)
}

// abbreviateValue returns a part of text that starts shortly before the byte at offset.
func abbreviateValue(text string, offset int) string {
	if len(text) > maxDiffValueLength && offset > maxDiffValueLength/2 {
		text = "..." + strings.ToValidUTF8(text[offset-maxDiffValueLength/4:], "")
	}
	if abbreviated := fmt.Sprintf("%.*s", maxDiffValueLength, text); abbreviated != text {
		return abbreviated + "..."
	}
	return text
}

func formatDiffColumns(columns []diffColumn) string {
	return strings.Join(convertEach(columns, func(column diffColumn) string {
		return column.name + "=" + abbreviateValue(formatDiffValue(column.value), 0)
	}), ", ")
}

// formatUpdatedColumns leaves out the columns whose name and value are the same in both rows.
func formatUpdatedColumns(before, after []diffColumn) string {
	const absent = "(no column)"
	var texts []string
	addColumn := func(name, former, current string) {
		if former == current {
			return
		}
		former, current = formatDiffValue(former), formatDiffValue(current)
		offset := 0
		for offset < min(len(former), len(current)) && former[offset] == current[offset] {
			offset++
		}
		texts = append(texts, name+": "+abbreviateValue(former, offset)+" -> "+abbreviateValue(current, offset))
	}
	findValue := func(row []diffColumn, name string) string {
		if index := slices.IndexFunc(row, func(column diffColumn) bool { return column.name == name }); index >= 0 {
			return row[index].value
		}
		return absent
	}
	for _, column := range before {
		addColumn(column.name, column.value, findValue(after, column.name))
	}
	for _, column := range after {
		if findValue(before, column.name) == absent {
			addColumn(column.name, absent, column.value)
		}
	}
	return strings.Join(texts, ", ")
}
