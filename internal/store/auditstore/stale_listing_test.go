package auditstore_test

import (
	"context"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/store/auditstore"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// staleListingStore answers each listing from snapshot.
type staleListingStore struct {
	objectstore.Store
	snapshot objectstore.Store
}

func (s staleListingStore) List(ctx context.Context, prefix, startAfter string) iter.Seq2[objectstore.ObjectInfo, error] {
	return s.snapshot.List(ctx, prefix, startAfter)
}

func TestStaleListingReportsOnlyLostObjectsAsDamage(t *testing.T) {
	f, snapshot := newFixtureInFormat(t, formatgate.EvidenceFormat), memstore.New()
	current := f.store
	f.uploadSingleRecords(40)
	copyObjects(t, current, snapshot, "audit/")
	require.NoError(t, auditstore.Merge(t.Context(), current, retention))
	f.store.Store = staleListingStore{Store: current.Store, snapshot: snapshot}
	f.requireDamagedCount(adminapi.AuditQuery{}, 0)
	f.requireRecords(f.store, adminapi.AuditQuery{}, 7)

	require.NoError(t, current.Delete(t.Context(), copyObjects(t, current, memstore.New(), "audit/")...))
	f.requireDamagedCount(adminapi.AuditQuery{}, 1)

	require.NoError(t, auditstore.DeleteExpired(t.Context(), current, chain.TimeOf(startTime.Add(retention))))
	f.requireDamagedCount(adminapi.AuditQuery{}, 0)
}
