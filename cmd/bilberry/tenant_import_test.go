package main

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/require"
)

func TestFileThatChangesDuringTheUploadIsNotSentWhole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "shop.db")
	require.NoError(t, os.WriteFile(path, make([]byte, 4096), 0o600))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
	input, size, err := openImportFile(path)
	require.NoError(t, err)
	defer input.Close()
	require.NoError(t, os.WriteFile(path, make([]byte, 4096), 0o600))
	byteCount, err := io.Copy(io.Discard, input)
	require.ErrorContains(t, err, "changed during the upload")
	require.Less(t, byteCount, size)
}

func TestFileThatGrowsAfterItsLastByteWasSentEndsWithoutAnError(t *testing.T) {
	path := filepath.Join(t.TempDir(), "shop.sql")
	require.NoError(t, os.WriteFile(path, make([]byte, 100), 0o600))
	input, size, err := openImportFile(path)
	require.NoError(t, err)
	defer input.Close()
	_, err = io.ReadFull(input, make([]byte, size))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, make([]byte, 200), 0o600))
	rest, err := io.ReadAll(input)
	require.NoError(t, err)
	require.Empty(t, rest)
}

func openApplicationDatabase(t *testing.T) (path string, application *sqlite3.Conn) {
	path = filepath.Join(t.TempDir(), "bank.db")
	application, err := sqlite3.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, application.Close()) })
	require.NoError(t, application.Exec(`PRAGMA journal_mode=MEMORY; PRAGMA cache_size=10; PRAGMA busy_timeout=0;
		CREATE TABLE t AS SELECT zeroblob(1000000) v`))
	return path, application
}

func TestFileWithPagesOfAnOpenTransactionIsRefused(t *testing.T) {
	path, application := openApplicationDatabase(t)
	require.NoError(t, application.Exec("BEGIN; UPDATE t SET v = randomblob(1000000)"))
	_, _, err := openImportFile(path)
	require.ErrorContains(t, err, "is writing")

	redirected, err := os.Open(path)
	require.NoError(t, err)
	defer redirected.Close()
	_, _, err = openImportInput(redirected, "-")
	require.ErrorContains(t, err, "is writing")
}

func TestApplicationCannotCommitUntilItsFileIsRead(t *testing.T) {
	path, application := openApplicationDatabase(t)
	input, _, err := openImportFile(path)
	require.NoError(t, err)
	defer input.Close()
	require.ErrorIs(t, application.Exec("DELETE FROM t"), sqlite3.BUSY)
	_, err = io.Copy(io.Discard, input)
	require.NoError(t, err)
	require.NoError(t, application.Exec("DELETE FROM t"))
}

func TestScriptThatEndsWithTheShellsErrorCommentIsRefused(t *testing.T) {
	require.ErrorContains(t, checkDumpErrors("SELECT 1;\n/****** CORRUPTION ERROR *******/\n"), "omits data")
}
