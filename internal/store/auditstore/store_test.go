package auditstore_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/auditstore"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

const retention = 24 * time.Hour

var startTime = time.Date(2026, 3, 1, 0, 0, 0, 0, time.UTC)

// hookedStore counts the reads of whole objects of records, and runs beforeGet ahead of each.
type hookedStore struct {
	objectstore.Store
	getCount  atomic.Int64
	beforeGet func()
}

func (s *hookedStore) Get(ctx context.Context, key string) (objectstore.Object, error) {
	if layout.LogInventory.Matches(key) {
		return s.Store.Get(ctx, key)
	}
	if s.getCount.Add(1); s.beforeGet != nil {
		s.beforeGet()
	}
	return s.Store.Get(ctx, key)
}

type fixture struct {
	t       testing.TB
	store   auditstore.Store
	records []adminapi.AuditRecord
}

func newFixture(t testing.TB) *fixture {
	return &fixture{t: t, store: auditstore.Store{Store: memstore.New(), Kind: layout.AuditObject}}
}

func (f *fixture) addRecord(offset time.Duration, tenant, holder string) []byte {
	record := adminapi.AuditRecord{
		Time: startTime.Add(offset), ID: fmt.Sprintf("%08d", len(f.records)), Tenant: tenant, Holder: holder, Actor: "staff:" + holder,
		Action: "sql", Details: json.RawMessage(`{"statements":["SELECT * FROM orders WHERE id = 1"],"name":"tenant-1"}`),
	}
	f.records = append(f.records, record)
	line, err := json.Marshal(record)
	require.NoError(f.t, err)
	return line
}

func (f *fixture) upload(lines ...[]byte) {
	require.NoError(f.t, auditstore.Upload(f.t.Context(), f.store, lines, retention))
}

func (f *fixture) uploadSingleRecords(count int) {
	for range count {
		f.upload(f.addRecord(time.Duration(len(f.records))*time.Second, "shop", "ada"))
	}
}

func (f *fixture) merge() { assert.NoError(f.t, auditstore.Merge(f.t.Context(), f.store, retention)) }

func (f *fixture) listKeys() (keys []string) {
	for object, err := range f.store.List(f.t.Context(), "", "") {
		require.NoError(f.t, err)
		keys = append(keys, object.Key)
	}
	return keys
}

func (f *fixture) requireRecords(store objectstore.Store, query adminapi.AuditQuery, limit int) {
	expected := slices.DeleteFunc(slices.Clone(f.records), func(r adminapi.AuditRecord) bool {
		return query.Tenant != "" && r.Tenant != query.Tenant || query.Holder != "" && r.Holder != query.Holder && r.Actor != query.Holder ||
			query.FromTime != nil && r.Time.Before(*query.FromTime) || query.ToTime != nil && r.Time.After(*query.ToTime)
	})
	slices.SortStableFunc(expected, func(a, b adminapi.AuditRecord) int { return a.Time.Compare(b.Time) })
	actual := []adminapi.AuditRecord{}
	for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
		page, err := auditstore.ReadPage(f.t.Context(), auditstore.Store{Store: store, Kind: layout.AuditObject}, query, cursor, limit)
		require.NoError(f.t, err)
		require.Empty(f.t, page.DamagedObjects)
		require.LessOrEqual(f.t, len(page.Records), limit)
		actual, cursor = append(actual, page.Records...), page.NextCursor
	}
	require.Equal(f.t, expected, actual, "query %+v", query)
}

func TestPagesHaveEachMatchingRecordOnceThroughConcurrentMerges(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	for round := range 40 {
		for range 20 {
			var lines [][]byte
			for range 1 + random.IntN(4) {
				offset := time.Duration(round*10+random.IntN(30)) * time.Second
				lines = append(lines, f.addRecord(offset, fmt.Sprint("tenant-", random.IntN(12)), []string{"ada", "Zoë O'Neil"}[random.IntN(2)]))
			}
			f.upload(lines...)
			f.upload(lines[random.IntN(len(lines)):]...)
		}
		var merges sync.WaitGroup
		merges.Go(f.merge)
		merges.Go(f.merge)
		merges.Wait()
		from := startTime.Add(time.Duration(random.IntN(round*10+1)) * time.Second)
		f.requireRecords(f.store, adminapi.AuditQuery{
			Tenant: []string{"", "tenant-1"}[round%2], Holder: []string{"", "Zoë O'Neil", "staff:ada"}[round%3],
			FromTime: &from, ToTime: new(from.Add(time.Minute)),
		}, 1+random.IntN(40))
	}
	require.True(t, slices.ContainsFunc(f.listKeys(), func(key string) bool { return strings.HasPrefix(key, "audit/2/") }))
	require.Less(t, len(f.listKeys()), 70)
	f.requireRecords(f.store, adminapi.AuditQuery{FromTime: &time.Time{}, ToTime: new(startTime.AddDate(5000, 0, 0))}, 500)
}

func TestQueryReadsOnlyTheObjectsThatMayMatch(t *testing.T) {
	f := newFixture(t)
	for hour := range 30 {
		var lines [][]byte
		for index := range 500 {
			lines = append(lines, f.addRecord(time.Duration(hour)*time.Hour+time.Duration(index), fmt.Sprint("tenant-", hour), fmt.Sprint("holder-", hour)))
		}
		f.upload(lines...)
	}
	hour := startTime.Add(7 * time.Hour)
	for _, query := range []adminapi.AuditQuery{{Tenant: "tenant-1"}, {Holder: "holder-29"}, {FromTime: &hour, ToTime: new(hour.Add(time.Minute))}} {
		counted := &hookedStore{Store: f.store}
		f.requireRecords(counted, query, 1000)
		assert.EqualValues(t, 1, counted.getCount.Load())
	}
}

func TestSelectiveQueryContinuesAfterAShortPage(t *testing.T) {
	f := newFixture(t)
	f.uploadSingleRecords(2200)
	f.upload(f.addRecord(0, "rare", "ada"), f.addRecord(time.Hour, "rare", "ada"))
	f.upload(f.addRecord(2190*time.Second, "rare", "ada"))
	page, err := auditstore.ReadPage(t.Context(), f.store, adminapi.AuditQuery{Tenant: "rare"}, "", 100)
	require.NoError(t, err)
	require.Len(t, page.Records, 1)
	f.requireRecords(f.store, adminapi.AuditQuery{Tenant: "rare"}, 100)
}

func TestQueryListsAgainAfterAMergeHasMovedItsObjects(t *testing.T) {
	f := newFixture(t)
	f.uploadSingleRecords(40)
	f.requireRecords(&hookedStore{Store: f.store, beforeGet: sync.OnceFunc(f.merge)}, adminapi.AuditQuery{}, 100)
	require.Len(t, f.listKeys(), 1)
}

func TestDamagedObjectIsReportedAndOutlastsAMerge(t *testing.T) {
	f := newFixture(t)
	f.uploadSingleRecords(40)
	key := f.listKeys()[3]
	_, err := f.store.Put(t.Context(), key, []byte("damaged"), objectstore.PutOptions{})
	require.NoError(t, err)
	f.merge()
	page, err := auditstore.ReadPage(t.Context(), f.store, adminapi.AuditQuery{}, "", 100)
	require.NoError(t, err)
	assert.Len(t, page.Records, 39)
	assert.Equal(t, []string{f.store.BucketKey(key)}, page.DamagedObjects)
}

func TestExpiryKeepsEveryObjectWithARetainedRecord(t *testing.T) {
	f := newFixture(t)
	f.uploadSingleRecords(40)
	f.merge()
	f.uploadSingleRecords(5)
	require.NoError(t, auditstore.DeleteExpired(t.Context(), f.store, chain.TimeOf(f.records[39].Time)))
	f.requireRecords(f.store, adminapi.AuditQuery{}, 100)
	require.NoError(t, auditstore.DeleteExpired(t.Context(), f.store, chain.TimeOf(f.records[42].Time)))
	f.records = f.records[42:]
	f.requireRecords(f.store, adminapi.AuditQuery{}, 100)
}

func TestMirrorFollowsMergesAndKeepsWhatTheSourceLosesUntilItExpires(t *testing.T) {
	f, mirror := newFixture(t), newFixture(t)
	copier := auditstore.Copier{Source: f.store, Target: mirror.store}
	f.uploadSingleRecords(20)
	require.NoError(t, copier.CopyObjects(t.Context(), startTime))
	f.uploadSingleRecords(20)
	f.merge()
	f.uploadSingleRecords(2)
	require.NoError(t, copier.CopyObjects(t.Context(), startTime.Add(2*retention)))
	require.Equal(t, f.listKeys(), mirror.listKeys())
	require.NoError(t, f.store.Delete(t.Context(), f.listKeys()...))
	require.NoError(t, copier.CopyObjects(t.Context(), startTime.Add(retention)))
	f.requireRecords(mirror.store, adminapi.AuditQuery{}, 100)
	require.NoError(t, copier.CopyObjects(t.Context(), startTime.Add(2*retention)))
	require.Empty(t, mirror.listKeys())
}

// BenchmarkQuery reads a log of a million records of 20,000 tenants.
func BenchmarkQuery(b *testing.B) {
	f, random := newFixture(b), rand.New(rand.NewPCG(1, 2))
	for batch := range 1000 {
		var lines [][]byte
		for index := range 1000 {
			lines = append(lines, f.addRecord(time.Duration(batch*1000+index)*time.Second, fmt.Sprint("tenant-", int(20000*random.Float64()*random.Float64())), "ada"))
		}
		f.upload(lines...)
		f.merge()
	}
	for name, query := range map[string]adminapi.AuditQuery{
		"all": {}, "busy tenant": {Tenant: "tenant-2"}, "quiet tenant": {Tenant: "tenant-18000"}, "unknown holder": {Holder: "bob"},
		"last hour": {FromTime: new(startTime.Add(996400 * time.Second))},
	} {
		b.Run(name, func(b *testing.B) {
			counted := &hookedStore{Store: f.store}
			for b.Loop() {
				_, err := auditstore.ReadPage(b.Context(), auditstore.Store{Store: counted, Kind: layout.AuditObject}, query, "", 100)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(counted.getCount.Load())/float64(b.N), "objects-read/op")
			b.ReportMetric(float64(len(f.listKeys())), "objects")
		})
	}
}
