package operation

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/gateway"
)

func TestPurgeErasesTheOutcomesOfItsTenantOnly(t *testing.T) {
	table, result := newOperationTable("node"), json.RawMessage(`"ada@example.com"`)
	start := func(kind string, tenant chain.TenantID) *operation {
		return table.addOperation(&gateway.Call{Endpoint: &gateway.Endpoint{Name: kind}, TenantName: "shop", TenantID: tenant})
	}
	purgedID, laterID := chain.TenantID{1}, chain.TenantID{2}
	imported, reverted, running := start("create", chain.TenantID{}), start("revert", purgedID), start("revert", purgedID)
	tombstone := &manifest.Manifest{Tenant: purgedID, Name: "shop", DeletedAt: chain.TimeOf(time.Now())}
	laterImport, laterRevert, purge := start("create", chain.TenantID{}), start("revert", laterID), start("purge", chain.TenantID{})
	laterImport.state.StartedAt = laterImport.state.StartedAt.Add(time.Second)
	for _, finished := range []*operation{imported, reverted, laterImport, laterRevert} {
		table.finishOperation(finished, result, nil)
	}
	table.eraseOperations(tombstone)
	table.finishOperation(running, result, nil)
	table.finishOperation(purge, result, nil)
	for _, erased := range []*operation{imported, reverted, running} {
		require.Nil(t, erased.getState().Result)
		require.Equal(t, errErased, erased.getState().Error)
	}
	for _, kept := range []*operation{laterImport, laterRevert, purge} {
		require.Equal(t, result, kept.getState().Result)
	}
}
