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
	sizeLookback   = sizeInterval + 2*summaryInterval
	recordPageSize = 20000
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
	// filter is text that every batch with a selected entry contains.
	filter []byte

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
		store: store, query: query, from: convert(report.FromTime), to: convert(report.ToTime), filter: []byte(cmp.Or(query.Name, query.Prefix)),
		sums: entrySums{}, unsummarized: map[processHour]map[int][]entry{}, isSummarized: map[processHour]bool{},
	}
	if query.ID != (chain.TenantID{}) {
		reader.filter = []byte(query.ID.String())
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

// readRecords calls visit once for each record of kind from first to last, and of process unless that is empty.
func (r *reportReader) readRecords(
	ctx context.Context, kind *layout.Kind, process string, first, last chain.Time, visit func(adminapi.AuditRecord) error,
) error {
	query := adminapi.AuditQuery{Holder: process, FromTime: new(first.AsTime()), ToTime: new(last.AsTime())}
	for cursor := ""; ; {
		page, err := auditstore.ReadPage(ctx, auditstore.Store{Store: r.store, Kind: kind}, query, cursor, recordPageSize)
		if err != nil {
			return err
		}
		for _, record := range page.Records {
			if err := visit(record); err != nil {
				return fmt.Errorf("usage record %s: %w", record.ID, err)
			}
		}
		if cursor, r.damagedKeys = page.NextCursor, append(r.damagedKeys, page.DamagedObjects...); cursor == "" {
			return nil
		}
	}
}

// decodeBatch keeps only the selected entries.
func (r *reportReader) decodeBatch(details []byte) (content batch, err error) {
	if !bytes.Contains(details, r.filter) {
		if header, _, hasEntries := bytes.Cut(details, []byte(`"entries":`)); hasEntries {
			details = slices.Concat(header, []byte(`"entries":[]}`))
		}
	}
	err = json.Unmarshal(details, &content)
	content.Entries = slices.DeleteFunc(content.Entries, func(e entry) bool {
		return !strings.HasPrefix(e.Name, r.query.Prefix) || cmp.Or(r.query.Name, e.Name) != e.Name || cmp.Or(r.query.ID, e.ID) != e.ID
	})
	return content, err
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
	return r.readRecords(ctx, layout.UsageSummary, "", r.from.Add(-sizeLookback), last, func(record adminapi.AuditRecord) error {
		content, err := r.decodeBatch(record.Details)
		hour := processHour{record.Holder, content.Hour}
		if err != nil || r.isSummarized[hour] || hour.start >= r.to {
			return err
		}
		if r.unsummarized[hour] == nil {
			r.unsummarized[hour] = map[int][]entry{}
		}
		if record.Action != actionSummary || r.isSplit(hour.start) {
			return nil
		}
		parts := r.unsummarized[hour]
		if parts[content.Part] = content.Entries; len(parts) == content.PartCount {
			for _, next := range slices.Concat(slices.Collect(maps.Values(parts))...) {
				r.addEntry(next)
			}
			delete(r.unsummarized, hour)
			r.isSummarized[hour] = true
		}
		return nil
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
		err := r.readRecords(ctx, layout.UsageCheckpoint, onlyProcess, first, last, func(record adminapi.AuditRecord) error {
			if r.isSummarized[processHour{record.Holder, start}] {
				return nil
			}
			content, err := r.decodeBatch(record.Details)
			for _, next := range content.Entries {
				if truncateTime(next.Time, summaryInterval) == start {
					r.addEntry(next)
				}
			}
			return err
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
