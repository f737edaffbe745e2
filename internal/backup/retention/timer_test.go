package retention

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestMonotonicProofAllowsForASlew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period = time.Minute
		var timer Timer
		tenant, createdAt := &resources.Tenant{Node: &resources.Node{Store: memstore.New()}}, chain.Now()
		findCutoff := func(period time.Duration) chain.Time { return chain.Now().Add(-time.Hour - period) }
		requireElapsed := func(expected bool) {
			require.Equal(t, expected, timer.MeasureRemainder(findCutoff, createdAt, period) <= 0)
			hasElapsed, err := timer.ConfirmElapsed(t.Context(), tenant, &manifest.Manifest{}, findCutoff, createdAt, period)
			require.NoError(t, err)
			require.Equal(t, expected, hasElapsed)
		}
		requireElapsed(false)
		time.Sleep(period + 5*time.Second)
		requireElapsed(false)
		time.Sleep(time.Second)
		requireElapsed(true)
	})
}
