package importer_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/sqlite/importer"
)

var testOptions = importer.Options{FS: vfs.OS, MemoryBytes: 64 << 20}

// runStock runs script in the sqlite3 shell, which is independent of the embedded library.
func runStock(t *testing.T, path, script string) string {
	t.Helper()
	if _, err := exec.LookPath("sqlite3"); err != nil && os.Getenv("CI") == "" {
		t.Skip("needs the sqlite3 shell")
	}
	command := exec.CommandContext(t.Context(), "sqlite3", "-bail", "-init", os.DevNull, "-batch", path)
	var stderr bytes.Buffer
	command.Stdin, command.Stderr = strings.NewReader(script), &stderr
	output, err := command.Output()
	require.NoError(t, err, "%s\n%.2000s", &stderr, script)
	return strings.TrimSuffix(string(output), "\n")
}

func makeStockFile(t *testing.T, script string) []byte {
	t.Helper()
	path := filepath.Join(t.TempDir(), "stock.db")
	runStock(t, path, script)
	return readFile(t, path)
}

// selectWALOverrides returns AllowMissingWAL only if the header of file has the write version of WAL mode.
func selectWALOverrides(file []byte) []adminapi.ImportOverride {
	const writeVersionOffset, walWriteVersion = 18, 2
	if file[writeVersionOffset] != walWriteVersion {
		return nil
	}
	return []adminapi.ImportOverride{adminapi.AllowMissingWAL}
}

// editSchema returns SQL that rewrites stored definitions, as if a program with other features had made them.
func editSchema(from, to string) string {
	return fmt.Sprintf("\n.dbconfig defensive off\n"+
		"PRAGMA writable_schema=ON; UPDATE sqlite_schema SET sql = replace(sql, '%s', '%s'); PRAGMA writable_schema=OFF;\n", from, to)
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func writeFile(t *testing.T, content []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "upload")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

// prepareInput also requires that no temporary file remains.
func prepareInput(t *testing.T, format adminapi.ImportFormat, content []byte, overrides ...adminapi.ImportOverride) (string, adminapi.ImportReport, error) {
	t.Helper()
	path, options := writeFile(t, content), testOptions
	options.Overrides = overrides
	report, err := importer.PrepareDatabase(t.Context(), path, format, options)
	entries, listError := os.ReadDir(filepath.Dir(path))
	require.NoError(t, listError)
	require.Len(t, entries, 1)
	return path, report, err
}

func openTenant(t *testing.T, path string) (*enginetest.Fixture, *engine.Session) {
	t.Helper()
	fixture := enginetest.Open(t, enginetest.Options{ImportPath: path})
	return fixture, fixture.OpenSession(t)
}

// queryText returns the first value of each row, one per line.
func queryText(t *testing.T, session *engine.Session, sql string) string {
	t.Helper()
	var rows textRows
	_, err := session.Execute(t.Context(), &engine.Statement{SQL: sql}, &rows)
	require.NoError(t, err, sql)
	return strings.Join(rows, "\n")
}

// textRows collects the first value of each row.
type textRows []string

func (*textRows) WriteColumns([]engine.Column) error { return nil }

func (r *textRows) WriteRow(row []engine.Value) error {
	if row[0].Type == engine.Integer {
		*r = append(*r, fmt.Sprint(row[0].Integer))
	} else {
		*r = append(*r, string(row[0].Bytes))
	}
	return nil
}

// requireRefusal requires that err names cause, and does not call the input invalid.
func requireRefusal(t *testing.T, err error, cause string) {
	t.Helper()
	require.ErrorContains(t, err, cause)
	require.Equal(t, failure.InvalidRequest, failure.CodeOf(err))
	require.NotContains(t, err.Error(), "not a valid")
}

func listCodes(notes []adminapi.ImportNote) (codes []string) {
	for _, note := range notes {
		codes = append(codes, note.Code)
	}
	return codes
}
