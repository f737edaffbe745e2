package backup

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestVerifyReadsAnObjectWhoseCommitIsInFlight(t *testing.T) {
	for name, test := range map[string]struct {
		segmentCount, transactionCount int
		keySubstring                   string
		writeObject                    func(*Tenant, context.Context) error
	}{
		"compaction": {0, 3, "/segments/", (*Tenant).Compact},
		"merge":      {2, 0, "/segments/", (*Tenant).Compact},
		"snapshot":   {1, 0, "/snapshots/", (*Tenant).Snapshot},
	} {
		t.Run(name, func(t *testing.T) {
			runNode(t, Options{}, func(t *testing.T, n *node) {
				d := n.createDatabase()
				n.writeSegments(d, test.segmentCount, 1)
				n.commitTransactions(d, test.transactionCount)
				earlierKeys := n.listKeys(test.keySubstring)
				listNewKeys := func() []string {
					return slices.DeleteFunc(n.listKeys(test.keySubstring), func(key string) bool {
						return slices.Contains(earlierKeys, key)
					})
				}
				isCommitting := make(chan struct{})
				signalCommit := sync.OnceFunc(func() { close(isCommitting) })
				n.store.SetHook(func(ctx context.Context, request memstore.Request, apply func() error) error {
					isSwap := request.Method == http.MethodPut && strings.Contains(request.Key, "/manifest")
					if isSwap && len(listNewKeys()) > 0 {
						signalCommit()
						contextutil.Sleep(ctx, time.Second)
					}
					return apply()
				})
				var calls sync.WaitGroup
				defer calls.Wait()
				calls.Go(func() { assert.NoError(t, test.writeObject(d.tenant, n.ctx)) })
				<-isCommitting
				key := listNewKeys()[0]
				require.NoError(t, n.store.Damage(key, memstore.DamageDelete))

				report, err := d.tenant.Verify(n.ctx)
				require.NoError(t, err)
				require.Len(t, report.Damaged, 1)
				require.Equal(t, key, report.Damaged[0].Key)
			})
		})
	}
}
