package checker

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestClusterFileRequiresUniqueNodeIDs(t *testing.T) {
	readNodes := func(nodes string) error {
		path := filepath.Join(t.TempDir(), "cluster.json")
		require.NoError(t, os.WriteFile(path, []byte(`{"admin_token": "token", "store": {"url": "s3://bucket"}, "nodes": `+nodes+`}`), 0o600))
		_, err := readClusterFile(path)
		return err
	}
	assert.NoError(t, readNodes(`[{"id": "a"}, {"id": "b"}]`))
	assert.ErrorContains(t, readNodes(`[{"id": "a"}, {}]`), "nodes[1].id is empty")
	assert.ErrorContains(t, readNodes(`[{"id": "a"}, {"id": "b"}, {"id": "a"}]`), `nodes[0] and nodes[2] both have id "a"`)
}
