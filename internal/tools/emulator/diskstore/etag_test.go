package diskstore

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestETagCannotBeTakenForAnMD5(t *testing.T) {
	directory, options := t.TempDir(), Options{ClassifyName: func(string) string { return "all" }}
	store, err := Open(directory, options)
	require.NoError(t, err)
	object, err := store.Stage(func(io.Writer) error { return nil })
	require.NoError(t, err)
	expectedETag := object.ETag
	require.Regexp(t, `^"[0-9a-f]{32}-1"$`, expectedETag)

	object.ETag = expectedETag[:33] + `"` // The form that earlier releases stored.
	require.NoError(t, store.Put("name", object, func(*Object) error { return nil }))
	require.NoError(t, store.Close())
	store, err = Open(directory, options)
	require.NoError(t, err)
	object, err = store.Get("name")
	require.NoError(t, err)
	require.Equal(t, expectedETag, object.ETag)
	require.NoError(t, store.Close())
}
