package usage

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/auditstore"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// maxRecordDelay is the time after an hour within which its checkpoints and summaries are looked for.
	maxRecordDelay = 10 * time.Minute
	// sizeLookback is the time before a period in which each tenant has reported its sizes.
	sizeLookback = sizeInterval + 2*summaryInterval
)

// processHour identifies a summary.
type processHour struct {
	process string
	start   chain.Time
}

// reportReader sums the entries of one query.
type reportReader struct {
	store    objectstore.Store
	query    adminapi.UsageQuery
	from, to chain.Time

	sums entrySums
	// unsummarized has the hours that were opened and lack a whole summary so far, with the parts that were read.
	unsummarized map[processHour]map[int][]entry
	isSummarized map[processHour]bool
	damagedKeys  []string
}

// ResolvePeriod returns the period of query at now.
func ResolvePeriod(query adminapi.UsageQuery, now time.Time) (from, to time.Time, _ error) {
	to = cmp.Or(query.ToTime, &now).UTC()
	last := to.Add(-time.Nanosecond)
	from = cmp.Or(query.FromTime, new(time.Date(last.Year(), last.Month(), 1, 0, 0, 0, 0, time.UTC))).UTC()
	if from.After(to) {
		return from, to, failure.Errorf(failure.InvalidRequest, "from_time is %s, expected at most to_time %s",
			from.Format(time.RFC3339Nano), to.Format(time.RFC3339Nano))
	}
	return from, to, nil
}

// ReadReport returns up to limit tenants of query that follow cursor, from the store alone.
func ReadReport(
	ctx context.Context, store objectstore.Store, query adminapi.UsageQuery, now time.Time, cursor string, limit int,
) (report adminapi.UsageReport, err error) {
	if report.FromTime, report.ToTime, err = ResolvePeriod(query, now); err != nil {
		return report, err
	}
	// The bounds keep any time within the range of chain.Time.
	convert := func(instant time.Time) chain.Time {
		return chain.TimeOf(slices.MinFunc([]time.Time{
			slices.MaxFunc([]time.Time{instant, time.Unix(0, 0).Add(sizeLookback)}, time.Time.Compare), now.Add(sizeInterval),
		}, time.Time.Compare))
	}
	reader := reportReader{
		store: store, query: query, from: convert(report.FromTime), to: convert(report.ToTime),
		sums: entrySums{}, unsummarized: map[processHour]map[int][]entry{}, isSummarized: map[processHour]bool{},
	}
	if err := reader.readSummaries(ctx); err != nil {
		return report, err
	}
	if err := reader.readCheckpoints(ctx); err != nil {
		return report, err
	}
	report.Tenants, report.NextCursor = reader.selectPage(cursor, limit)
	report.ErrorBoundSeconds, report.DamagedObjects = CheckpointInterval.Seconds(), slices.Compact(slices.Sorted(slices.Values(reader.damagedKeys)))
	return report, nil
}

// readRecords calls visit for one record of kind at a time, from first to last, and of process unless that is empty.
// entries has those that the query selects.
func (r *reportReader) readRecords(
	ctx context.Context, kind *layout.Kind, process string, first, last chain.Time, visit func(_ adminapi.AuditRecord, _ batch, entries []entry),
) error {
	var mutex sync.Mutex
	query := adminapi.AuditQuery{Holder: process, FromTime: new(first.AsTime()), ToTime: new(last.AsTime())}
	damagedKeys, err := auditstore.VisitRecords(ctx, auditstore.Store{Store: r.store, Kind: kind}, query, func(record adminapi.AuditRecord) error {
		var content batch
		decodeErr := json.Unmarshal(record.Details, &content)
		entries, err := decodeEntries(content.Entries, r.isSelected)
		if err = cmp.Or(decodeErr, err); err != nil {
			return fmt.Errorf("usage record %s: %w", record.ID, err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		visit(record, content, entries)
		return nil
	})
	r.damagedKeys = append(r.damagedKeys, damagedKeys...)
	return err
}

func (r *reportReader) isSelected(id chain.TenantID, name []byte) bool {
	return cmp.Or(r.query.ID, id) == id && bytes.HasPrefix(name, []byte(r.query.Prefix)) && (r.query.Name == "" || r.query.Name == string(name))
}

// addEntry takes only the sizes of an entry that precedes the period.
func (r *reportReader) addEntry(next entry) {
	if next.Time < r.from {
		next.Requests, next.Commits, next.RowsWritten = 0, 0, 0
	}
	if next.Time < r.to {
		r.sums.addEntry(next)
	}
}

// isSplit reports whether an end of the period lies within the hour at start, so that its summary cannot be used.
func (r *reportReader) isSplit(start chain.Time) bool {
	isWithin := func(instant chain.Time) bool { return start < instant && instant < start.Add(summaryInterval) }
	return isWithin(r.from) || isWithin(r.to)
}

func (r *reportReader) readSummaries(ctx context.Context) error {
	last := truncateTime(r.to, summaryInterval).Add(summaryInterval + maxRecordDelay)
	return r.readRecords(ctx, layout.UsageSummary, "", r.from.Add(-sizeLookback), last, func(record adminapi.AuditRecord, content batch, entries []entry) {
		hour := processHour{record.Holder, content.Hour}
		if r.isSummarized[hour] || hour.start >= r.to {
			return
		}
		if r.unsummarized[hour] == nil {
			r.unsummarized[hour] = map[int][]entry{}
		}
		if record.Action != actionSummary || r.isSplit(hour.start) {
			return
		}
		parts := r.unsummarized[hour]
		if parts[content.Part] = entries; len(parts) == content.PartCount {
			for _, next := range slices.Concat(slices.Collect(maps.Values(parts))...) {
				r.addEntry(next)
			}
			delete(r.unsummarized, hour)
			r.isSummarized[hour] = true
		}
	})
}

// readCheckpoints adds the hours that have no usable summary.
func (r *reportReader) readCheckpoints(ctx context.Context) error {
	processes := map[chain.Time][]string{}
	for hour := range r.unsummarized {
		processes[hour.start] = append(processes[hour.start], hour.process)
	}
	for _, start := range slices.Sorted(maps.Keys(processes)) {
		var onlyProcess string
		if len(processes[start]) == 1 {
			onlyProcess = processes[start][0]
		}
		first, last := start.Add(-maxRecordDelay), min(start.Add(summaryInterval), r.to).Add(maxRecordDelay)
		err := r.readRecords(ctx, layout.UsageCheckpoint, onlyProcess, first, last, func(record adminapi.AuditRecord, _ batch, entries []entry) {
			for _, next := range entries {
				if truncateTime(next.Time, summaryInterval) == start && !r.isSummarized[processHour{record.Holder, start}] {
					r.addEntry(next)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// selectPage leaves out the tenants that neither did nor store anything.
func (r *reportReader) selectPage(cursor string, limit int) (tenants []adminapi.TenantUsage, nextCursor string) {
	formatCursor := func(usage adminapi.TenantUsage) string { return usage.Name + "," + usage.ID.String() }
	for _, sum := range r.sums {
		usage := adminapi.TenantUsage{
			Name: sum.Name, ID: sum.ID, Account: sum.Account, UsageCounts: sum.getCounts(), UsageSizes: *cmp.Or(sum.Sizes, &adminapi.UsageSizes{}),
		}
		isUnused := usage.UsageCounts == adminapi.UsageCounts{} && usage.DatabaseBytes+usage.BackupBytes == 0
		if !isUnused && formatCursor(usage) > cursor {
			tenants = append(tenants, usage)
		}
	}
	// The comma precedes every character of a name, so this is the order of the cursors.
	slices.SortFunc(tenants, func(a, b adminapi.TenantUsage) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), slices.Compare(a.ID[:], b.ID[:]))
	})
	if len(tenants) > limit {
		return tenants[:limit], formatCursor(tenants[limit-1])
	}
	return tenants, ""
}
