package importer

import (
	"math"
	"regexp"
	"strconv"
	"strings"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

const columnDefaultsQuery = `
	SELECT t.name, c.name, lower(c.type), lower(c.dflt_value) FROM sqlite_schema t CROSS JOIN builtin.pragma_table_xinfo(t.name) c
	WHERE t.type = 'table' AND t.rootpage > 0 AND c.dflt_value NOTNULL ORDER BY t.name, c.cid`

var (
	textTypePattern    = regexp.MustCompile(`char|clob|text`)
	textDefaultPattern = regexp.MustCompile(`^(true|false|0\d{10,})$`)
)

// reportColumnDefaults notes the defaults that SQLite 3.40 reads differently from a row that lacks their column.
func reportColumnDefaults(c *connection, report *adminapi.ImportReport) error {
	columns, err := c.queryRows(columnDefaultsQuery)
	for _, column := range columns {
		if isDefaultVersionDependent(column[2], strings.Trim(column[3], "()+- \t\r\n")) {
			report.Differences = append(report.Differences, newNote("added_column_default",
				"if ALTER TABLE added column %q to table %q, the earlier rows take its default %.100s, "+
					"to which this SQLite may give another type or value; to keep the values, import a dump", column[1], column[0], column[3]))
		}
	}
	return err
}

func isDefaultVersionDependent(columnType, literal string) bool {
	if digits, isHexadecimal := strings.CutPrefix(literal, "0x"); isHexadecimal {
		number, err := strconv.ParseUint(digits, 16, 64)
		return err == nil && number > math.MaxInt32
	}
	if textTypePattern.MatchString(columnType) {
		return textDefaultPattern.MatchString(literal)
	}
	number, err := strconv.ParseFloat(literal, 64)
	isIntegralReal := err == nil && number == math.Trunc(number) && strings.ContainsAny(literal, ".e")
	return isIntegralReal && (columnType == "" || columnType == "any" || strings.Contains(columnType, "blob"))
}
