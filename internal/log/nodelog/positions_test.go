package nodelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

func TestPositionsAroundAPointAreRetainedAndAtMostMaxTxid(t *testing.T) {
	tenant := newTenantModel(t, openEpoch(t, t.TempDir(), 1))
	for index := range 9 {
		tenant.commit(t, 1+index%3, 10)
	}
	tenant.log.Release(3)
	const firstTxid, maxTxid = 4, 8
	for txid := firstTxid; txid <= maxTxid; txid++ {
		expected := tenant.positions[txid : min(txid+1, maxTxid)+1]
		for _, point := range []chain.Point{chain.AtTxid(chain.Txid(txid)), chain.AtTime(expected[0].Time), chain.AtTime(tenant.positions[txid+1].Time - 1)} {
			require.Equal(t, expected, tenant.log.ReadPositionsAround(point, maxTxid), point)
		}
	}
	require.Empty(t, tenant.log.ReadPositionsAround(chain.AtTxid(2), maxTxid))
	require.Empty(t, tenant.log.ReadPositionsAround(chain.AtTxid(9), maxTxid))
	require.Equal(t, tenant.positions[4:5], tenant.log.ReadPositionsAround(chain.AtTime(tenant.positions[1].Time), maxTxid))
}
