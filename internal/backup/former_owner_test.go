package backup

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestFormerOwnerReportsNoDamageForWhatItsSuccessorCollected(t *testing.T) {
	requests := map[string]func(*node, *database) error{
		"compact": func(n *node, d *database) error { return d.tenant.Compact(n.ctx) },
		"verify": func(n *node, d *database) error {
			_, err := d.tenant.Verify(n.ctx)
			return err
		},
		"list generations": func(n *node, d *database) error {
			_, err := d.tenant.ListGenerations(n.ctx)
			return err
		},
		"find parent": func(n *node, d *database) error {
			_, err := d.tenant.FindParent(n.ctx, d.getState(1).position)
			return err
		},
		"background merge": func(n *node, d *database) error {
			advanceClock(2 * day)
			return d.tenant.Update(n.ctx, incrementTokenEpoch)
		},
	}
	for name, request := range requests {
		t.Run(name, func(t *testing.T) {
			runNode(t, withoutVerification, func(t *testing.T, n *node) {
				d := n.createArchivedDatabase()
				n.writeSegments(d, 2, 1)
				takeOver := sync.OnceFunc(func() {
					next := d.tenant.Manifest().Clone()
					require.NoError(t, assignOtherOwner(next))
					_, err := catalog.SwapManifest(n.ctx, n.store, d.tenant.committer.Current(), next)
					require.NoError(t, err)
					n.damageKeys(append(n.listKeys("/segments/"), n.listKeys("-archives/")...), memstore.DamageDelete)
				})
				n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
					isHistory := strings.Contains(request.Key, "/segments/") || strings.Contains(request.Key, "-archives/")
					if request.Method == http.MethodGet && isHistory {
						takeOver()
					}
					return apply()
				})
				require.Equal(t, failure.NotOwner, failure.CodeOf(request(n, d)))
				require.Zero(t, n.service.Stats().DamagedObjectCount)
				require.Zero(t, n.service.Stats().FailedJobCount)
			})
		})
	}
}
