package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/sqlite/importer"
)

func TestStackDoesNotCountAgainstTheMemoryLimit(t *testing.T) {
	// The check of this row leaves less free memory than the stack takes.
	path := writeFile(t, makeStockFile(t, "CREATE TABLE t(a CHECK (length(hex(a)) > 0)); INSERT INTO t VALUES (randomblob(1830000));"))
	_, err := importer.PrepareDatabase(t.Context(), path, adminapi.FormatDatabase, importer.Options{FS: vfs.OS, MemoryBytes: 8 << 20})
	require.NoError(t, err)
}
