package auditstore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/store/auditstore"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func newFixtureInFormat(t *testing.T, format int) *fixture {
	f, record := newFixture(t), clusterrecord.NewRecord()
	record.MinFormat = format
	_, err := clusterrecord.Create(t.Context(), f.store, record)
	require.NoError(t, err)
	return f
}

// copyObjects returns the keys under prefix, whose objects it copies from source to target.
func copyObjects(t *testing.T, source, target objectstore.Store, prefix string) (keys []string) {
	for listed, err := range source.List(t.Context(), prefix, "") {
		require.NoError(t, err)
		stored, err := source.Get(t.Context(), listed.Key)
		require.NoError(t, err)
		_, err = target.Put(t.Context(), listed.Key, stored.Data, objectstore.PutOptions{})
		require.NoError(t, err)
		keys = append(keys, listed.Key)
	}
	return keys
}

// requireDamagedCount checks both readers.
func (f *fixture) requireDamagedCount(query adminapi.AuditQuery, expected int) {
	f.t.Helper()
	page, err := auditstore.ReadPage(f.t.Context(), f.store, query, "", 10_000)
	require.NoError(f.t, err)
	require.Len(f.t, page.DamagedObjects, expected)
	keys, err := auditstore.VisitRecords(f.t.Context(), f.store, query, func(adminapi.AuditRecord) error { return nil })
	require.NoError(f.t, err)
	require.Equal(f.t, page.DamagedObjects, keys)
}

func TestLostObjectIsReportedUntilItIsRepairedOrExpires(t *testing.T) {
	for uploadCount, expectedCount := range map[int]int{3: 3, 40: 1} {
		f, mirror := newFixtureInFormat(t, formatgate.EvidenceFormat), memstore.New()
		f.uploadSingleRecords(uploadCount)
		require.NoError(t, auditstore.Merge(t.Context(), f.store, retention))
		f.requireDamagedCount(adminapi.AuditQuery{}, 0)
		keys := copyObjects(t, f.store, mirror, "audit/")
		require.NoError(t, f.store.Delete(t.Context(), keys...))
		f.requireDamagedCount(adminapi.AuditQuery{}, expectedCount)
		f.requireDamagedCount(adminapi.AuditQuery{FromTime: new(startTime.Add(retention))}, 0)

		repair := auditstore.Repair{Store: f.store, From: auditstore.Store{Store: mirror, Kind: layout.AuditObject}}
		report, err := repair.Run(t.Context(), startTime)
		require.NoError(t, err)
		require.Len(t, report.Findings, expectedCount)
		f.requireDamagedCount(adminapi.AuditQuery{}, 0)

		require.NoError(t, f.store.Delete(t.Context(), keys...))
		require.NoError(t, auditstore.DeleteExpired(t.Context(), f.store, chain.TimeOf(startTime.Add(retention))))
		f.requireDamagedCount(adminapi.AuditQuery{}, 0)
	}
}

func TestMergedObjectsAreNoDamage(t *testing.T) {
	f, before := newFixtureInFormat(t, formatgate.EvidenceFormat), memstore.New()
	f.uploadSingleRecords(40)
	require.NoError(t, auditstore.RecordUploads(t.Context(), f.store))
	inputKeys := copyObjects(t, f.store, before, "audit/")
	copyObjects(t, f.store, before, layout.LogInventory.FormatKey())
	require.NoError(t, auditstore.Merge(t.Context(), f.store, retention))
	f.requireDamagedCount(adminapi.AuditQuery{}, 0)

	// A query lists the inputs just before their deletion.
	copyObjects(t, before, f.store, "audit/")
	require.NoError(t, auditstore.RecordUploads(t.Context(), f.store))
	require.NoError(t, f.store.Delete(t.Context(), inputKeys...))
	f.requireDamagedCount(adminapi.AuditQuery{}, 0)

	// The store rolls the inventory back, and the next expiry corrects it.
	copyObjects(t, before, f.store, layout.LogInventory.FormatKey())
	require.NoError(t, auditstore.DeleteExpired(t.Context(), f.store, chain.TimeOf(startTime.Add(-time.Hour))))
	f.requireDamagedCount(adminapi.AuditQuery{}, 0)
}

func TestNoInventoryPrecedesItsFormat(t *testing.T) {
	f := newFixtureInFormat(t, formatgate.RecordFormat)
	f.uploadSingleRecords(40)
	require.NoError(t, auditstore.Merge(t.Context(), f.store, retention))
	require.Empty(t, copyObjects(t, f.store, memstore.New(), layout.LogInventory.FormatKey()))
}
