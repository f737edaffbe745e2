package tenant

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/format/commitlog"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// SearchCommits returns one page of the commit log, which reaches the last acknowledged commit.
func (t *Tenant) SearchCommits(ctx context.Context, query restore.CommitQuery) (adminapi.CommitList, error) {
	if err := t.confirmServing(ctx); err != nil {
		return adminapi.CommitList{}, err
	}
	cpuShare := t.host.Scheduler.OpenGroup(t.share)
	defer cpuShare.Close()
	query.Throttle = func(ctx context.Context, _ int) (func(), error) { return cpuShare.AcquireSlot(ctx) }
	latestTxid := t.log.DurableTxid() // A period is stored before its commits, so the manifest is read second.
	current := t.getBackup().Manifest()
	query.ToTxid = min(query.ToTxid, latestTxid)
	periods := listPeriodsWithCommits(current)
	page := restore.NewCommitPage(widenToPeriods(query, periods))

	err := t.searchBackup(ctx, page, max(current.Compacted.Txid, current.Owner.Start.Txid))
	if err == nil && !page.IsFinished() {
		// The node log saves a request for each pack, and has the commits that are not published yet.
		page.Query.FromTime = max(page.Query.FromTime, current.Horizon.Time)
		if records, isHeld := t.log.ReadFinalParts(page.NextTxid-1, query.ToTxid); !isHeld || page.AddRecords(records) != nil {
			if err = t.waitUntilPublished(ctx, chain.AtTxid(query.ToTxid)); err == nil {
				err = t.searchBackup(ctx, page, query.ToTxid)
			}
		}
	}
	if err != nil {
		return adminapi.CommitList{}, action.MarkTransient(err)
	}
	list := adminapi.CommitList{OldestTxid: restore.GetOldestCommitTxid(current), LatestTxid: latestTxid}
	for _, commit := range page.Commits {
		list.Commits = append(list.Commits, describeCommit(commit, periods))
	}
	for _, lost := range page.Lost {
		list.Lost = append(list.Lost, adminapi.TxidRange{FromTxid: lost.FromTxid, ToTxid: lost.ToTxid})
	}
	if !page.IsComplete() {
		list.NextCursor = strconv.FormatUint(uint64(page.NextTxid), 10)
	}
	return list, nil
}

// listPeriodsWithCommits returns the periods of a followed file whose commits have no exact time.
func listPeriodsWithCommits(current *manifest.Manifest) []manifest.SourcePeriod {
	if current.Source == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(current.Source.Periods), func(period manifest.SourcePeriod) bool { return period.FromTxid == period.ToTxid })
}

// widenToPeriods makes query select every commit of a period that overlaps its times, since
// such a commit has the time at which the agent found it.
func widenToPeriods(query restore.CommitQuery, periods []manifest.SourcePeriod) restore.CommitQuery {
	widened := query
	for _, period := range periods {
		if period.FromTime <= query.ToTime && query.FromTime <= period.ToTime {
			widened.FromTime, widened.ToTime = min(widened.FromTime, period.FromTime), max(widened.ToTime, period.ToTime+1)
		}
	}
	return widened
}

func (t *Tenant) searchBackup(ctx context.Context, page *restore.CommitPage, through chain.Txid) error {
	reader := t.getBackup().NewReaderOf(t.host.history.GetLimits(t.share).PastSQLStore)
	reader.UseCache(t.host.BlockCache)
	err := reader.SearchCommits(ctx, page, through)
	if failure.IsDamage(err) && !errors.Is(err, restore.ErrSourceHistory) {
		t.reportReadDamage(err)
	}
	return err
}

func describeCommit(commit restore.Commit, periods []manifest.SourcePeriod) adminapi.Commit {
	changes, isKnown := commitlog.DecodeChanges(commit.Summary.Changes)
	result := adminapi.Commit{
		Txid: commit.Txid, Timestamp: commit.Time.AsTime(), Counted: changes.HasRowCounts, Origin: commit.Reason, Source: commit.SourceName,
	}
	if isKnown {
		result.SchemaChanged, result.PageCount = &changes.IsSchemaChanged, &commit.Summary.PageCount
	} else if commitlog.IsRestore(commit.Summary.Changes) {
		result.Origin, result.PageCount = manifest.ReasonRewind, &commit.Summary.PageCount
	}
	if result.Origin == "" && commit.SourceName == "" && slices.ContainsFunc(periods, func(period manifest.SourcePeriod) bool {
		return !period.IsCaptured && period.FromTxid < commit.Txid && commit.Txid <= period.ToTxid
	}) {
		result.Origin = adminapi.OriginResync
	}
	for _, table := range changes.Tables {
		if table.GetTotal() > 0 {
			result.Tables = append(result.Tables, adminapi.CommitTable{
				Name: table.Name, Inserted: table.Inserted, Updated: table.Updated, Deleted: table.Deleted,
			})
		}
		if table.IsSchemaChanged {
			result.SchemaTables = append(result.SchemaTables, table.Name)
		}
	}
	return result
}
