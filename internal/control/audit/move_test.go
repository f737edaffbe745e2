package audit

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// freezingStore makes its node see a frozen bucket during the first upload.
type freezingStore struct {
	objectstore.Store
	node *fakeNode
}

func (s freezingStore) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	s.node.isFrozen.Store(true)
	return s.Store.Put(ctx, key, data, options)
}

func TestRecordsThatFollowTheFreezeOfAMoveReachTheNewBucket(t *testing.T) {
	node := newFakeNode(t)
	node.store = freezingStore{node.store, node}
	l := node.startLog(0)
	for _, action := range []string{"during", "after"} {
		require.NoError(t, l.AppendRecord(t.Context(), adminapi.AuditRecord{Action: action}, StaffPriority))
		require.ErrorContains(t, l.Flush(t.Context()), "frozen")
	}
	l.Close()

	node.store = memstore.New()
	node.isFrozen.Store(false)
	node.startLog(0).Close()
	require.Equal(t, []string{"during", "after"}, node.listStoredActions(t))
}
