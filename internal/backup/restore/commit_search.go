package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/commitlog"
	"bilberry.dev/bilberry/internal/format/manifest"
)

const (
	// maxSearchReadCount is the number of indexes, blocks and pieces after which a page of commits ends.
	maxSearchReadCount = 1024
	// maxPageSummaryBytes ends a page of commits that each change many tables.
	maxPageSummaryBytes = 1 << 20
	// maxSearchBatchSize bounds the extents that are read at once. A search starts with one, since that often fills its page.
	maxSearchBatchSize = 32
)

// CommitQuery selects commits. Its ranges are inclusive.
type CommitQuery struct {
	FromTxid, ToTxid chain.Txid
	FromTime, ToTime chain.Time
	Filter           commitlog.Filter
	// Limit, which must be positive, is the size of a full page.
	Limit int
	// IncludesSources makes the log of a fork start with the retained commits of its source.
	IncludesSources bool
	Throttle        parallel.Throttle
}

// Commit is one entry of the commit log.
type Commit struct {
	Txid    chain.Txid
	Time    chain.Time
	Summary chain.Summary
	// Reason is that of the generation whose base the commit is, if no transaction has made it.
	Reason string
	// SourceName is set if a fork has inherited the commit from that tenant.
	SourceName string
}

// CommitPage is the state and the result of one search.
type CommitPage struct {
	Query   CommitQuery
	Commits []Commit
	// Lost lists the examined txids whose commits the backup lacks. It has no times.
	Lost []chain.Range
	// NextTxid is the first txid that has not been examined.
	NextTxid     chain.Txid
	readCount    int
	summaryBytes int
}

// NewCommitPage returns an empty page.
func NewCommitPage(query CommitQuery) *CommitPage {
	return &CommitPage{Query: query, NextTxid: query.FromTxid}
}

// IsComplete reports whether the query has no further page.
func (p *CommitPage) IsComplete() bool { return p.NextTxid > p.Query.ToTxid }

// IsFinished reports whether the page takes no further commit.
func (p *CommitPage) IsFinished() bool {
	return p.IsComplete() || p.isFull() || p.readCount >= maxSearchReadCount
}

func (p *CommitPage) isFull() bool { return p.Query.isPageFull(len(p.Commits), p.summaryBytes) }

func (q CommitQuery) isPageFull(commitCount, summaryBytes int) bool {
	return commitCount >= q.Limit || summaryBytes >= maxPageSummaryBytes
}

// AddRecords examines records, which start at NextTxid, until the page is finished.
func (p *CommitPage) AddRecords(records chain.Records) error {
	found := newFindings(p.Query)
	err := found.examineRecords(records)
	p.addFindings(found, "")
	return err
}

// addFindings appends those of the extent that starts at NextTxid.
func (p *CommitPage) addFindings(found *findings, sourceName string) {
	for _, commit := range found.commits {
		commit.SourceName, p.summaryBytes = sourceName, p.summaryBytes+len(commit.Summary.Changes)
		if p.Commits, p.NextTxid = append(p.Commits, commit), commit.Txid+1; p.isFull() {
			return
		}
	}
	p.Lost, p.NextTxid, p.readCount = append(p.Lost, found.lost...), max(p.NextTxid, found.nextTxid), p.readCount+found.readCount
	if found.isPartial {
		p.readCount = maxSearchReadCount
	}
}

// GetOldestCommitTxid returns the txid from which m retains its own commits.
func GetOldestCommitTxid(m *manifest.Manifest) chain.Txid {
	return max(m.OldestBase().Txid, m.Horizon.Txid) + 1
}

// SearchCommits examines the retained commits from page.NextTxid through the published txid through, until the page is finished.
func (r *Reader) SearchCommits(ctx context.Context, page *CommitPage, through chain.Txid) error {
	m := r.Manifest()
	if m.IsTombstone() {
		return r.describeError("search the commits", CheckRetained(m, chain.Point{}))
	}
	return r.searchCommits(ctx, page, min(through, page.Query.ToTxid), "")
}

func (r *Reader) searchCommits(ctx context.Context, page *CommitPage, through chain.Txid, sourceName string) error {
	origin, isFork := r.Manifest().FindOrigin()
	if isFork && page.Query.IncludesSources && page.NextTxid <= min(origin.Txid, through) && GetOldestCommitTxid(r.Manifest()) == origin.Txid+1 {
		if err := r.searchSource(ctx, page, origin, min(origin.Txid, through)); err != nil {
			return err
		}
	}
	err := r.runWithReload(ctx, &damageSet{}, func(current *view) error {
		return current.searchCommits(ctx, page, through, sourceName)
	})
	return r.describeError("search the commits", err)
}

// ErrSourceHistory marks an error in the history that a fork has inherited. Its objects are not the fork's to repair.
var ErrSourceHistory = errors.New("in the history of the fork's source")

func (r *Reader) searchSource(ctx context.Context, page *CommitPage, origin manifest.Origin, through chain.Txid) error {
	source, err := Open(ctx, r.store, origin.Tenant)
	if failure.IsDamage(err) {
		page.addFindings(&findings{lost: []chain.Range{{FromTxid: page.NextTxid, ToTxid: through}}, nextTxid: through + 1}, "")
		return nil
	}
	if err == nil && !source.Manifest().IsTombstone() {
		source.UseCache(r.view.Load().cache)
		err = source.searchCommits(ctx, page, through, source.Manifest().Name)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrSourceHistory, err)
	}
	return nil
}

func (v *view) searchCommits(ctx context.Context, page *CommitPage, through chain.Txid, sourceName string) error {
	if page.IsFinished() || page.NextTxid > through {
		return nil
	}
	query := page.Query
	query.FromTxid, query.ToTxid, query.FromTime = page.NextTxid, through, max(query.FromTime, v.manifest.Horizon.Time)
	var batch []commitExtent
	batchSize := 1
	searchBatch := func() error {
		query.Limit = page.Query.Limit - len(page.Commits)
		search := func(ctx context.Context, extent commitExtent) (*findings, error) {
			return v.searchExtent(ctx, extent, query)
		}
		for found, err := range parallel.Map(ctx, parallel.FromSlice(batch), parallel.Window[commitExtent]{Capacity: len(batch)}, search) {
			if err != nil {
				return err
			}
			if page.addFindings(found, sourceName); page.IsFinished() {
				break
			}
		}
		batch, batchSize = slices.Delete(batch, 0, len(batch)), min(4*batchSize, maxSearchBatchSize)
		return nil
	}
	for extent, err := range v.listCommitExtents(ctx, query) {
		if err != nil {
			return err
		}
		if batch = append(batch, extent); len(batch) == batchSize {
			if err := searchBatch(); err != nil || page.IsFinished() {
				return err
			}
		}
	}
	if len(batch) > 0 {
		if err := searchBatch(); err != nil || page.IsFinished() {
			return err
		}
	}
	page.NextTxid = through + 1
	return nil
}
