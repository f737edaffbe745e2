package verify

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

// The tracker holds the published position for every damaged key that is not in the history.
func TestObjectOfAnAncestorIsHistoryOnceTheLatestPointHasItsOwnSnapshot(t *testing.T) {
	fork, source := chain.TenantID{1}, chain.TenantID{2}
	m := &manifest.Manifest{Tenant: fork, Compacted: chain.Position{Txid: 9}, Generations: []manifest.Generation{
		{ID: "base", Parent: &manifest.Parent{Tenant: source, Txid: 5}, Base: chain.Position{Txid: 5}},
		{ID: "latest", Base: chain.Position{Txid: 9}, Snapshot: new(manifest.Snapshot)},
	}}
	require.True(t, IsHistoryKey(m, segment.NewKey(fork, 6)))
	var violation error
	if !IsHistoryKey(m, segment.NewKey(source, 1)) {
		violation = errors.New("a segment of the source counts as part of the latest path")
	}
	knownbug.ExpectFailure(t, "v58", "part of the latest path", violation)
}
