package tenant

import (
	"context"
	"errors"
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
	current, latestTxid := t.getBackup().Manifest(), t.log.DurableTxid()
	query.ToTxid = min(query.ToTxid, latestTxid)
	page := restore.NewCommitPage(query)

	err := t.searchBackup(ctx, page, max(current.Compacted.Txid, current.Owner.Start.Txid))
	if err == nil && !page.IsFinished() {
		// The node log saves a request for each pack, and has the commits that are not published yet.
		page.Query.FromTime = max(query.FromTime, current.Horizon.Time)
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
		list.Commits = append(list.Commits, describeCommit(commit))
	}
	for _, lost := range page.Lost {
		list.Lost = append(list.Lost, adminapi.TxidRange{FromTxid: lost.FromTxid, ToTxid: lost.ToTxid})
	}
	if !page.IsComplete() {
		list.NextCursor = strconv.FormatUint(uint64(page.NextTxid), 10)
	}
	return list, nil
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

func describeCommit(commit restore.Commit) adminapi.Commit {
	changes, isKnown := commitlog.DecodeChanges(commit.Summary.Changes)
	result := adminapi.Commit{
		Txid: commit.Txid, Timestamp: commit.Time.AsTime(), Counted: changes.HasRowCounts, Origin: commit.Reason, Source: commit.SourceName,
	}
	if isKnown {
		result.SchemaChanged, result.PageCount = &changes.IsSchemaChanged, &commit.Summary.PageCount
	} else if commit.Summary.Changes == commitlog.RestoreChanges {
		result.Origin, result.PageCount = manifest.ReasonRewind, &commit.Summary.PageCount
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
