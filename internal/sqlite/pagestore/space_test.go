package pagestore

import (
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
	_, _, err = transaction.Commit()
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
