package rowdiff_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
)

// image is a database file as a chain.PageSource.
type image struct {
	data          []byte
	position      chain.Position
	readPageCount atomic.Int64
}

func (i *image) Position() chain.Position { return i.position }
func (i *image) PageSize() int            { return chain.DecodePageSize(i.data) }

func (i *image) ReadPages(_ context.Context, firstPage uint32, buffer []byte) error {
	i.readPageCount.Add(int64(len(buffer) / i.PageSize()))
	copy(buffer, i.data[int(firstPage-1)*i.PageSize():][:len(buffer)])
	return nil
}

func (i *image) getPage(number uint32) []byte {
	return i.data[int(number-1)*i.PageSize():][:i.PageSize()]
}

// database is a file that SQLite writes without a page store, with the dialect of a tenant.
type database struct {
	*sqlite3.Conn
	t      testing.TB
	path   string
	images []*image
}

func openDatabase(t testing.TB, content []byte) *database {
	d := &database{t: t, path: filepath.Join(t.TempDir(), "database")}
	require.NoError(t, os.WriteFile(d.path, content, 0o600))
	var err error
	d.Conn, err = sqlite3.Open(d.path)
	require.NoError(t, err)
	t.Cleanup(func() { _ = d.Close() })
	require.NoError(t, engine.ConfigureStandalone(d.Conn, true, 64<<20))
	require.NoError(t, d.Exec("PRAGMA synchronous=OFF; PRAGMA journal_mode=MEMORY"))
	return d
}

func (d *database) remove() {
	require.NoError(d.t, d.Close())
	require.NoError(d.t, os.Remove(d.path))
}

// commit runs statements, and returns the index of the image that results.
func (d *database) commit(statements ...string) int {
	for _, sql := range statements {
		require.NoError(d.t, d.Exec(sql), sql)
	}
	data, err := os.ReadFile(d.path)
	require.NoError(d.t, err)
	pageSize := chain.DecodePageSize(data)
	d.images = append(d.images, &image{data: data, position: chain.Position{
		Txid: chain.Txid(len(d.images)), PageCount: uint32(len(data) / pageSize), Checksum: chain.SumPages(1, data, pageSize),
	}})
	return len(d.images) - 1
}

// listChangedPages returns the pages that the commits between two images have written.
func (d *database) listChangedPages(fromIndex, toIndex int) (pages []uint32) {
	for index := min(fromIndex, toIndex); index < max(fromIndex, toIndex); index++ {
		before, after := d.images[index], d.images[index+1]
		for page := uint32(1); page <= after.position.PageCount; page++ {
			if page > before.position.PageCount || !bytes.Equal(before.getPage(page), after.getPage(page)) {
				pages = append(pages, page)
			}
		}
	}
	return pages
}

func (d *database) openDiff(fromIndex, toIndex int, table string) *rowdiff.Diff {
	diff, err := rowdiff.Open(d.t.Context(), d.images[fromIndex], d.images[toIndex], rowdiff.Options{
		Table: table, ChangedPages: slices.Values(d.listChangedPages(fromIndex, toIndex)), ComputesVirtualColumns: true,
	})
	require.NoError(d.t, err)
	d.t.Cleanup(func() { require.NoError(d.t, diff.Close()) })
	return diff
}

func (d *database) queryRows(sql string) (rows [][]engine.Value) {
	statement, _, err := d.Prepare(sql)
	require.NoError(d.t, err, sql)
	for statement.Step() {
		row := make([]engine.Value, statement.ColumnCount())
		for index := range row {
			row[index] = engine.ReadColumn(statement, index)
			row[index].Bytes = bytes.Clone(row[index].Bytes)
		}
		rows = append(rows, row)
	}
	require.NoError(d.t, statement.Close(), sql)
	return rows
}

func readChanges(t testing.TB, diff *rowdiff.Diff) (changes []rowdiff.Change) {
	for change, err := range diff.ReadChanges(t.Context()) {
		require.NoError(t, err)
		changes = append(changes, change)
	}
	return changes
}

// formatValues gives only equal values an equal text, and abbreviates long ones by their hash.
func formatValues(values []engine.Value) string {
	texts := make([]string, len(values))
	for index, value := range values {
		switch {
		case value.Type == engine.Null:
			texts[index] = "NULL"
		case value.Type == engine.Integer:
			texts[index] = fmt.Sprint(value.Integer)
		case value.Type == engine.Float:
			texts[index] = fmt.Sprintf("real(%v)", value.Float)
		case len(value.Bytes) > 40:
			texts[index] = fmt.Sprintf("long(%d, %s)", value.Type, chain.HashBytes(value.Bytes))
		case value.Type == engine.Text:
			texts[index] = fmt.Sprintf("%q", value.Bytes)
		default:
			texts[index] = fmt.Sprintf("x'%x'", value.Bytes)
		}
	}
	return strings.Join(texts, ",")
}

func formatChanges(changes []rowdiff.Change) (texts []string) {
	for _, change := range changes {
		texts = append(texts, fmt.Sprintf("%s %s [%s] (%s) (%s)",
			change.Operation, change.Table.Name, formatValues(change.Key), formatValues(change.Before), formatValues(change.After)))
	}
	return texts
}
