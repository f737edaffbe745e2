package timerecord

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

var storedRanges = []clock.UncertainRange{{First: 100, Last: 200, Offset: time.Minute}}

func damageRegister(t *testing.T, store *memstore.Store, tenant chain.TenantID, action string) {
	for _, key := range register.CopyKeys(GetKey(tenant)) {
		require.NoError(t, store.Damage(key, action))
	}
}

func TestDestroyedRecordIsReadFromItsWitnessOrFails(t *testing.T) {
	for _, action := range []string{memstore.DamageDelete, memstore.DamageTruncate} {
		t.Run(action, func(t *testing.T) {
			store, tenant := memstore.New(), chain.TenantID{1}
			require.NoError(t, AddRanges(t.Context(), store, tenant, storedRanges))
			damageRegister(t, store, tenant, action)
			ranges, err := ReadRanges(t.Context(), store, tenant)
			require.NoError(t, err)
			require.Equal(t, storedRanges, ranges)

			require.NoError(t, store.Damage(GetWitnessKey(tenant), memstore.DamageTruncate))
			_, err = ReadRanges(t.Context(), store, tenant)
			require.True(t, failure.IsDamage(err), "%v", err)
		})
	}
}

func TestWriterWaitsForAnUnreadableRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, tenant := memstore.New(), chain.TenantID{1}
		require.NoError(t, AddRanges(t.Context(), store, tenant, storedRanges))
		require.NoError(t, store.Damage(GetWitnessKey(tenant), memstore.DamageDelete))
		damageRegister(t, store, tenant, memstore.DamageUnreadable)
		time.AfterFunc(time.Minute, func() { damageRegister(t, store, tenant, memstore.DamageMakeReadable) })
		added := clock.UncertainRange{First: 300, Last: 400, Offset: time.Minute}
		recorder := NewRecorder(store, clock.NewBounded(nil))
		require.NoError(t, recorder.WriteRecords(t.Context(), &pack.Times{Tenants: pack.TenantRanges{tenant: {added}}}))
		time.Sleep(2 * time.Minute)
		ranges, err := ReadRanges(t.Context(), store, tenant)
		require.NoError(t, err)
		require.Equal(t, []clock.UncertainRange{storedRanges[0], added}, ranges)
	})
}

func TestRecoveryWaitsForAnUnreadableRecordOfTheNode(t *testing.T) {
	const node = "node-1"
	store := memstore.New()
	require.NoError(t, AddRanges(t.Context(), store, GetNodeRecordID(node), storedRanges))
	damageRegister(t, store, GetNodeRecordID(node), memstore.DamageUnreadable)
	require.NoError(t, store.Damage(GetWitnessKey(GetNodeRecordID(node)), memstore.DamageUnreadable))
	err := NewRecorder(store, clock.NewBounded(nil)).ReadWriterRanges(t.Context(), new(RecoveredCommits), node)
	require.Equal(t, failure.Unavailable, failure.CodeOf(err), "%v", err)
}
