package compatibility_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// A fixture stands for an upgrade in place, but its bucket is uploaded anew at another URL. These functions hide that.

// replaceRecordLocation makes the cluster record, if the fixture has one, that of the uploaded bucket.
func replaceRecordLocation(t *testing.T, store objectstore.Store, storeURL string) {
	if stored, err := clusterrecord.Read(t.Context(), store); !clusterrecord.IsLost(err) {
		require.NoError(t, err)
		_, err = clusterrecord.Activate(t.Context(), store, storeURL, stored, stored.Record)
		require.NoError(t, err)
	}
}

// replaceBindingURL sets the store_url at which dataDirectory has last worked, if it has recorded one.
func replaceBindingURL(t *testing.T, dataDirectory, storeURL string) {
	path := filepath.Join(dataDirectory, "store-binding")
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	require.NoError(t, err)
	_, body, _ := bytes.Cut(content, []byte("\n"))
	var fields map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(body, &fields))
	fields["store_url"], err = json.Marshal(storeURL)
	require.NoError(t, err)
	body, err = json.Marshal(fields)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "bilberry store binding, version 1, checksum %016x\n%s", xxh3.Hash(body), body), 0o600))
}
