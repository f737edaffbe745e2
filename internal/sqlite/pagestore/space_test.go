package pagestore

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/resource"
)

func appendPage(t *testing.T, store *Store) error {
	transaction, err := store.BeginWrite(t.Context())
	require.NoError(t, err)
	defer transaction.Rollback()
	if err := transaction.WritePage(transaction.PageCount()+1, make([]byte, store.PageSize())); err != nil {
		return err
	}
	_, _, err = transaction.Commit(context.Background())
	return err
}

func TestSmallTransactionsMeetTheLimitButTheirReplayDoesNot(t *testing.T) {
	f := newFixture(t)
	reopenStore := func(capacityBytes int64) {
		f.closeStore()
		var err error
		options := Options{Log: f.log, Disk: resource.NewPool(resource.Disk, capacityBytes), Owner: "tenant"}
		f.store, err = openStore(f.getDirectory(), options, f.limits)
		require.NoError(t, err)
		f.disableAutomaticCheckpoints()
	}
	reopenStore(1 << 20)
	var err error
	for count := 0; err == nil && count < 1000; count++ {
		err = appendPage(t, f.store)
	}
	require.ErrorIs(t, err, resource.ErrExhausted)
	expected := f.store.Position()
	require.InDelta(t, 450, int(expected.Txid), 50, "each page of 1 KiB needs room in the journal and in the database")

	reopenStore(0)
	require.NoError(t, f.store.Replay(t.Context(), iterateRecords(f.log.records...)))
	require.Equal(t, expected, f.store.Position())
}

func TestRefusedTransactionLeavesNoReservation(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, appendPage(t, f.store))
	f.closeStore()
	pool := resource.NewPool(resource.Disk, 64<<20)
	var err error
	f.store, err = openStore(f.getDirectory(), Options{Log: f.log, Disk: pool, Owner: "tenant"}, f.limits)
	require.NoError(t, err)
	f.disableAutomaticCheckpoints()
	require.NoError(t, f.store.Replay(t.Context(), iterateRecords(f.log.records...)))
	require.NoError(t, f.store.Checkpoint(t.Context()))
	// The owner is at the limit of Elevated priority, and 1 MiB below that of High.
	const ownerBytes = 62 << 20
	pool.NewReservation("tenant").ForceResize(ownerBytes)

	transaction, err := f.store.BeginWrite(t.Context())
	require.NoError(t, err)
	page := make([]byte, f.store.PageSize())
	require.NoError(t, transaction.WritePage(1, page))
	require.ErrorIs(t, transaction.WritePage(transaction.PageCount()+1, page), resource.ErrExhausted)
	transaction.Rollback()
	require.EqualValues(t, ownerBytes, pool.GetUsage().Reserved)
}
