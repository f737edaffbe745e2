package nodelog

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

func TestDescriptorShortageDoesNotDiscardRecords(t *testing.T) {
	log := openEpoch(t, t.TempDir(), 1)
	tenant := newTenantModel(t, log)
	for range 4 {
		tenant.commit(t, 1, 100_000) // Together they exceed the tail that stays in memory.
	}
	closeEpoch(t, log)
	records, ok := log.OpenTenant(tenant.id).ReadRecords(0, 4)
	require.True(t, ok)

	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max}))
	_, err := historytest.CollectRecords(records)
	truncationErr := tenant.log.TruncateAt(tenant.positions[1])
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit))

	require.ErrorIs(t, err, syscall.EMFILE)
	require.ErrorIs(t, truncationErr, syscall.EMFILE)
	tenant.requireRecords(t, 0)
}

func TestRemovedTenantOffersNoRecords(t *testing.T) {
	log := openEpoch(t, t.TempDir(), 1)
	tenant := newTenantModel(t, log)
	tenant.commit(t, 1, 100)
	log.RemoveTenant(tenant.id)
	_, ok := tenant.log.ReadRecords(0, 1)
	require.False(t, ok)
}
