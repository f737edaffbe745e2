package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

func TestRewindNamesAGenerationThatStartedAfterItsTargetWasResolved(t *testing.T) {
	for targetTxid, expectedID := range map[chain.Txid]string{3: "archived", 9: "old", 10: "new", 11: "new"} {
		m := &Manifest{
			Generations: []Generation{{ID: "old", Base: chain.Position{Txid: 5}}, {ID: "new", Base: chain.Position{Txid: 10}}},
			Compacted:   chain.Position{Txid: 12},
		}
		resolved := Parent{Generation: "old", Txid: targetTxid}
		if targetTxid < 5 {
			resolved.Generation = "archived"
		}
		m.AddRewind(resolved, 1, 100, "rewind", 100)
		require.Equal(t, expectedID, m.Generations[2].Parent.Generation, "target txid %d", targetTxid)
	}
}
