package diskstore

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func openStore(t testing.TB, directory string) *Store {
	store, err := Open(directory, Options{ClassifyName: func(string) string { return "all" }})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, store.Close()) })
	return store
}

func stageContent(t testing.TB, store *Store, content string) *Object {
	object, err := store.Stage(func(file io.Writer) error {
		_, err := io.WriteString(file, content)
		return err
	})
	require.NoError(t, err)
	return object
}

func acceptAny(*Object) error { return nil }

func TestOnlyCurrentObjectsKeepFiles(t *testing.T) {
	store := openStore(t, t.TempDir())
	for _, name := range []string{"replaced", "replaced", "deleted"} {
		require.NoError(t, store.Put(name, stageContent(t, store, name), acceptAny))
	}
	require.NoError(t, store.Delete("deleted"))
	require.Error(t, store.Put("refused", stageContent(t, store, "refused"), func(*Object) error { return errors.New("refused") }))
	stageContent(t, store, "interrupted")
	require.NoError(t, store.Close())
	openStore(t, store.directory)
	paths, err := filepath.Glob(filepath.Join(store.directory, "*", "*", "*"))
	require.NoError(t, err)
	assert.Len(t, paths, 1)
}

func TestReaderKeepsItsVersionDuringAnOverwrite(t *testing.T) {
	store := openStore(t, t.TempDir())
	require.NoError(t, store.Put("name", stageContent(t, store, "first"), acceptAny))
	reader, err := store.OpenReader("name")
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, store.Put("name", stageContent(t, store, "second"), acceptAny))
	var content strings.Builder
	require.NoError(t, reader.CopyRange(&content, 0, reader.Size()))
	assert.Equal(t, "first", content.String())
}

// BenchmarkManyObjects stores b.N empty objects under 20,000 prefixes, reopens the store and lists one page.
func BenchmarkManyObjects(b *testing.B) {
	store := openStore(b, b.TempDir())
	for index := 0; b.Loop(); index++ {
		require.NoError(b, store.Put(fmt.Sprintf("tenants/%d/segments/%d", index%20_000, index), stageContent(b, store, ""), acceptAny))
	}
	require.NoError(b, store.Close())
	start, listedCount := time.Now(), 0
	require.NoError(b, openStore(b, store.directory).Scan("tenants/5", func(name string, _ *Object) string {
		if listedCount++; listedCount == 1000 {
			return ""
		}
		return name + "\x00"
	}))
	b.ReportMetric(time.Since(start).Seconds()*1000, "reopen-and-list-ms")
}
