package usage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/audit"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/auditstore"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

var startTime = time.Date(2026, 3, 1, 9, 0, 0, 0, time.UTC)

// fleet is a store and a clock for the Meters of many processes.
type fleet struct {
	t     testing.TB
	store objectstore.Store
	now   time.Time
	// hasLostReply makes an append fail after it has stored its record.
	hasLostReply func() bool
}

type directAppender struct {
	*fleet
	kind *layout.Kind
}

// AppendRecord stores the record twice, as a node and its replica do.
func (a directAppender) AppendRecord(ctx context.Context, record adminapi.AuditRecord, _ audit.Priority) error {
	record.Time, record.ID = a.now, fmt.Sprint(rand.Uint64())
	line, err := json.Marshal(record)
	require.NoError(a.t, err)
	require.Less(a.t, len(line), audit.MaxRecordBytes)
	for range 2 {
		require.NoError(a.t, auditstore.Upload(ctx, auditstore.Store{Store: a.store, Kind: a.kind}, [][]byte{line}, time.Hour))
	}
	if a.hasLostReply != nil && a.hasLostReply() {
		return errors.New("the reply was lost")
	}
	return nil
}

func (f *fleet) startMeter() *Meter {
	return &Meter{
		Clock: func() chain.Time { return chain.TimeOf(f.now) }, ListAccounts: func() []*Account { return nil },
		Checkpoints: directAppender{f, layout.UsageCheckpoint}, Summaries: directAppender{f, layout.UsageSummary},
	}
}

func (f *fleet) readReport(query adminapi.UsageQuery, cursor string, limit int) adminapi.UsageReport {
	report, err := ReadReport(f.t.Context(), f.store, query, f.now.Add(time.Second), cursor, limit)
	require.NoError(f.t, err)
	return report
}

type fixedSubject struct {
	manifest.Manifest
	sizeBytes int64
}

func newSubject(name string) *fixedSubject {
	return &fixedSubject{Manifest: manifest.Manifest{Tenant: chain.NewTenantID(), Name: name}, sizeBytes: 4096}
}

func (s *fixedSubject) GetManifest() *manifest.Manifest { return &s.Manifest }

func (s *fixedSubject) MeasureSizes(context.Context) (adminapi.UsageSizes, error) {
	return adminapi.UsageSizes{DatabaseBytes: s.sizeBytes}, nil
}

func TestEveryPeriodCountsEachCheckpointOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	f := &fleet{t: t, store: memstore.New(), now: startTime, hasLostReply: func() bool { return random.IntN(4) == 0 }}
	subject, meter := newSubject("shop"), f.startMeter()
	account := meter.OpenAccount(subject)
	var times []time.Time
	for range 150 {
		f.now = f.now.Add(time.Duration(1+random.IntN(400)) * time.Second)
		account.CountCommits(1, 3)
		times = append(times, f.now)
		f.now = f.now.Add(time.Duration(random.IntN(30)) * time.Second)
		_ = meter.WriteCheckpoint(t.Context())
		if event := random.IntN(20); event < 2 {
			if event == 0 {
				meter.Close()
			} // Otherwise the process has crashed.
			meter = f.startMeter()
			account = meter.OpenAccount(subject)
		}
	}
	for range 40 {
		pickTime := func() time.Time {
			picked := times[random.IntN(len(times))]
			return []time.Time{picked, picked.Truncate(time.Hour), picked.Add(time.Nanosecond)}[random.IntN(3)]
		}
		from, to := pickTime(), pickTime()
		if from.After(to) {
			from, to = to, from
		}
		var expected, actual adminapi.UsageCounts
		for _, commitTime := range times {
			if !commitTime.Before(from) && commitTime.Before(to) {
				expected.Add(adminapi.UsageCounts{Commits: 1, RowsWritten: 3})
			}
		}
		for _, tenant := range f.readReport(adminapi.UsageQuery{FromTime: &from, ToTime: &to}, "", 10).Tenants {
			actual.Add(tenant.UsageCounts)
		}
		require.Equal(t, expected, actual, "from %s to %s", from, to)
	}
}

func TestClockThatStepsBackLosesNoCount(t *testing.T) {
	f := &fleet{t: t, store: memstore.New(), now: startTime.Add(59 * time.Minute)}
	meter := f.startMeter()
	account := meter.OpenAccount(newSubject("shop"))
	for _, step := range []time.Duration{2 * time.Minute, -3 * time.Minute, 5 * time.Minute} {
		account.CountRequest()
		f.now = f.now.Add(step)
		require.NoError(t, meter.WriteCheckpoint(t.Context()))
	}
	require.EqualValues(t, 3, f.readReport(adminapi.UsageQuery{}, "", 1).Tenants[0].Requests)
}

func TestSizesComeFromTheLastOwnerBeforeThePeriodEnds(t *testing.T) {
	f := &fleet{t: t, store: memstore.New(), now: startTime}
	former := newSubject("shop")
	current := &fixedSubject{Manifest: former.Manifest, sizeBytes: 8192}
	current.Owner.Epoch++
	for _, subject := range []*fixedSubject{current, former} { // The former owner was paused, and reports last.
		meter := f.startMeter()
		meter.OpenAccount(subject).MarkChanged()
		meter.Close()
		f.now = f.now.Add(time.Minute)
	}
	f.now = f.now.Add(20 * time.Hour)
	tenants := f.readReport(adminapi.UsageQuery{FromTime: new(f.now.Add(-time.Hour))}, "", 10).Tenants
	require.Equal(t, []adminapi.TenantUsage{{Name: "shop", ID: former.Tenant, UsageSizes: adminapi.UsageSizes{DatabaseBytes: 8192}}}, []adminapi.TenantUsage(tenants))
	require.Empty(t, f.readReport(adminapi.UsageQuery{ToTime: &startTime}, "", 10).Tenants)
}

func TestManyTenantsShareRecordsAndArePaged(t *testing.T) {
	const tenantCount = 2*maxEntriesPerRecord + 1
	f := &fleet{t: t, store: memstore.New(), now: startTime}
	meter := f.startMeter()
	for index := range tenantCount {
		meter.OpenAccount(newSubject(fmt.Sprintf("%0128d", index))).CountRequest()
	}
	f.now = f.now.Add(time.Hour)
	require.NoError(t, meter.WriteCheckpoint(t.Context()))
	objectCount := 0
	for _, err := range f.store.List(t.Context(), "", "") {
		require.NoError(t, err)
		objectCount++
	}
	require.Equal(t, 2*(1+3+3), objectCount)
	var names []string
	for page := (adminapi.UsageReport{}); len(names) == 0 || page.NextCursor != ""; {
		page = f.readReport(adminapi.UsageQuery{}, page.NextCursor, 900)
		for _, tenant := range page.Tenants {
			require.EqualValues(t, 1, tenant.Requests)
			names = append(names, tenant.Name)
		}
	}
	require.Len(t, names, tenantCount)
	require.IsIncreasing(t, names)
	selected := f.readReport(adminapi.UsageQuery{Name: names[1500]}, "", 10).Tenants
	require.Len(t, selected, 1)
	require.EqualValues(t, 1, selected[0].Requests)
}

// BenchmarkReadDay reads one day of 20,000 tenants that are all active in every hour.
func BenchmarkReadDay(b *testing.B) {
	f := &fleet{t: b, store: memstore.New(), now: startTime}
	meter := f.startMeter()
	var accounts []*Account
	for index := range 20000 {
		accounts = append(accounts, meter.OpenAccount(newSubject(fmt.Sprint("customer-", index))))
	}
	for range 24 {
		for _, account := range accounts {
			account.CountRequest()
			account.CountCommits(rand.Int64N(1000), rand.Int64N(10000))
		}
		f.now = f.now.Add(time.Hour)
		require.NoError(b, meter.WriteCheckpoint(b.Context()))
	}
	for name, query := range map[string]adminapi.UsageQuery{"fleet": {}, "tenant": {Name: "customer-12345"}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.EqualValues(b, 24, f.readReport(query, "", adminapi.MaxUsagePageSize).Tenants[0].Requests)
			}
		})
	}
}
