package auditstore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/auditstore"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

func (f *fixture) createMirror() auditstore.Store {
	copier := auditstore.Copier{Source: f.store, Target: newFixture(f.t).store}
	require.NoError(f.t, copier.CopyObjects(f.t.Context(), startTime))
	return copier.Target
}

func (f *fixture) runRepair(repair *auditstore.Repair, now time.Time) []auditstore.Finding {
	repair.Store = f.store
	report, err := repair.Run(f.t.Context(), now)
	require.NoError(f.t, err)
	return report.Findings
}

func (f *fixture) corruptObject(store auditstore.Store, key string) {
	_, err := store.Put(f.t.Context(), key, []byte("corrupt"), objectstore.PutOptions{})
	require.NoError(f.t, err)
}

func TestRepairRestoresLostAndCorruptObjectsUnlessTheyHaveExpired(t *testing.T) {
	f := newFixture(t)
	f.uploadSingleRecords(5)
	mirror, keys := f.createMirror(), f.listKeys()
	require.NoError(t, f.store.Delete(t.Context(), keys[0], keys[4]))
	f.corruptObject(f.store, keys[2])
	expected := []auditstore.Finding{
		{Key: keys[0], Code: failure.ObjectMissing, IsRepaired: true},
		{Key: keys[2], Code: failure.ObjectCorrupt, IsRepaired: true},
		{Key: keys[4], Code: failure.ObjectMissing, IsRepaired: true},
	}
	require.Equal(t, expected[1:2], f.runRepair(&auditstore.Repair{From: mirror, IsDryRun: true}, startTime), "another cluster's log")
	require.Equal(t, expected[1:], f.runRepair(&auditstore.Repair{From: mirror, IsSameLog: true, IsDryRun: true}, startTime.Add(retention+time.Second)))
	require.Equal(t, expected, f.runRepair(&auditstore.Repair{From: mirror, IsSameLog: true}, startTime))
	f.requireRecords(f.store, adminapi.AuditQuery{}, 100)
	require.Empty(t, f.runRepair(&auditstore.Repair{From: mirror, IsSameLog: true}, startTime))
}

func TestRepairFromAnOutdatedMirrorCopiesOnlyTheRecordsThatAMergedObjectHasLost(t *testing.T) {
	f := newFixture(t)
	f.uploadSingleRecords(40)
	mirror := f.createMirror()
	f.merge()
	merged := f.listKeys()
	require.Len(t, merged, 1)
	require.Empty(t, f.runRepair(&auditstore.Repair{From: mirror, IsSameLog: true}, startTime))

	f.corruptObject(f.store, merged[0])
	findings := f.runRepair(&auditstore.Repair{From: mirror, IsSameLog: true}, startTime)
	require.Len(t, findings, 41)
	require.Equal(t, auditstore.Finding{Key: merged[0], Code: failure.ObjectCorrupt}, findings[40])
	require.NoError(t, f.store.Delete(t.Context(), merged[0]))
	f.requireRecords(f.store, adminapi.AuditQuery{}, 100)
}
