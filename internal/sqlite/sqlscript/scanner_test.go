package sqlscript

import (
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
)

func TestSplitStatements(t *testing.T) {
	const trigger = "CREATE TEMP TRIGGER a AFTER INSERT ON t BEGIN SELECT CASE 1 WHEN 1 THEN 2 END; DELETE FROM u; -- x\nend"
	for _, test := range []struct {
		script     string
		expected   []string
		isComplete bool
	}{
		{"\ufeffSELECT 1;\r\n;SELECT 2; -- a;b", []string{"SELECT 1", "SELECT 2"}, true},
		{"SELECT 'a'';', \"b;\", `c;`, [d;] /* ; */;", []string{"SELECT 'a'';', \"b;\", `c;`, [d;] /* ; */"}, true},
		{"BEGIN; " + trigger + "; END;", []string{"BEGIN", trigger, "END"}, true},
		{"SELECT 1; SELECT 'a;", []string{"SELECT 1", "SELECT 'a;"}, false},
		{"CREATE TRIGGER a BEGIN SELECT 1;", []string{"CREATE TRIGGER a BEGIN SELECT 1;"}, false},
		{"/* DELETE FROM t;\n", nil, false},
	} {
		statements, isComplete := splitStatements(test.script)
		assert.Equal(t, test.expected, statements)
		assert.Equal(t, test.isComplete, isComplete, test.script)
	}
}

func TestStatementsHaveLineNumbers(t *testing.T) {
	scanner := NewScanner(strings.NewReader(".mode csv\n/*\n*/ SELECT '\n';\r\n\nSELECT 2"), 100)
	var lines []int
	for scanner.Scan() {
		lines = append(lines, scanner.Statement().Line)
	}
	assert.Equal(t, []int{1, 3, 6}, lines)
}

// splitStatements reads one byte at a time, so that a read ends inside every token.
func splitStatements(script string) (statements []string, isComplete bool) {
	for scanner := NewScanner(iotest.OneByteReader(strings.NewReader(script)), len(script)+1); scanner.Scan(); {
		statements = append(statements, scanner.Statement().Text)
	}
	return statements, IsComplete(script)
}

func FuzzSplitStatements(f *testing.F) {
	f.Add("SELECT ';' /* ; */; CREATE TRIGGER a AFTER INSERT ON b BEGIN SELECT 1; END; SELECT [")
	f.Fuzz(func(t *testing.T, script string) {
		statements, _ := splitStatements(script)
		for _, statement := range statements {
			assert.Contains(t, script, statement)
			parts, _ := splitStatements(statement)
			assert.Equal(t, []string{statement}, parts)
		}
	})
}
