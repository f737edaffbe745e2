package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
)

func TestCompactionAndHandoffCopyTheRangesOfTheStreamInTheirOwnSwap(t *testing.T) {
	for label, change := range map[string]func(*node, *database) error{
		"compaction": func(n *node, d *database) error { return d.tenant.CompactTail(n.ctx) },
		"handoff":    func(n *node, d *database) error { return d.tenant.Update(n.ctx, assignOtherOwner) },
	} {
		t.Run(label, func(t *testing.T) {
			runNode(t, Options{}, func(t *testing.T, n *node) {
				d := n.createDatabase()
				n.commitTransactions(d, 2)
				advanceClock(time.Second)
				expected := []clock.UncertainRange{{First: 1, Last: chain.Now(), Offset: time.Minute}}
				d.tenant.resources.ListStreamRanges = func(chain.TenantID) []clock.UncertainRange { return expected }
				require.NoError(t, change(n, d))
				require.Equal(t, expected, d.tenant.Manifest().UncertainTimes)
			})
		})
	}
}
