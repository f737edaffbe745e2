package tenant

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/sqlite/pastsql"
	"bilberry.dev/bilberry/internal/sqlite/rowdiff"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// ReadDiff passes deliver a page of the rows that differ between two points. It reads the backup, so the tenant may be
// deleted. The diff stays open for the next page, like a point of past SQL, and a cursor also resumes on another node.
func (t *Tenant) ReadDiff(ctx context.Context, query adminapi.DiffQuery, deliver func(adminapi.DiffPage) error) error {
	memory := t.host.Resources.Memory.NewReservation(t.share)
	defer memory.Release()
	request := rowdiff.PageRequest{Limit: query.Limit, IsSQL: query.IsSQL, Memory: memory}
	subject := fmt.Sprint(t.id, query.IsSQL, query.Table)
	var token rowdiff.PageToken
	var positions [2]chain.Position
	var err error
	if query.Cursor == "" {
		positions, err = t.resolveDiffPoints(ctx, query.From, query.To)
		token.FromTxid, token.ToTxid = positions[0].Txid, positions[1].Txid
	} else if err = token.Decode(query.Cursor, subject); err == nil {
		request.Start = &token.Cursor
		err = cmp.Or(t.checkCursorPoint(ctx, query.From, token.FromTxid), t.checkCursorPoint(ctx, query.To, token.ToTxid))
	}
	if err != nil {
		return action.MarkTransient(err)
	}
	from, to := token.FromTxid, token.ToTxid
	key := pastsql.Key{Owner: t.share, Tenant: t.id, Point: fmt.Sprintf("diff from %d to %d of %q", from, to, query.Table), Opener: t.getBackup()}
	open := func(ctx context.Context) (_ *storedDiff, err error) {
		if query.Cursor != "" {
			if positions, err = t.resolveDiffPoints(ctx, chain.AtTxid(from), chain.AtTxid(to)); err != nil {
				return nil, err
			}
		}
		return t.openStoredDiff(ctx, positions, query.Table)
	}
	var page adminapi.DiffPage
	err = pastsql.Use(ctx, t.host.pastPoints, key, open, func(diff *storedDiff) (err error) {
		var next *rowdiff.Cursor
		if page, next, err = diff.ReadPage(ctx, request); next != nil {
			page.NextCursor = rowdiff.PageToken{FromTxid: from, ToTxid: to, Cursor: *next}.Encode(subject)
		}
		return err
	})
	if err != nil {
		return action.MarkTransient(err)
	}
	// The pages need no owner, but a fenced one may not know that the token was revoked.
	if err := (commitGate{t}).Confirm(ctx, 0, false); err != nil {
		return err
	}
	return deliver(page)
}

// checkCursorPoint requires that point, unless it is the latest, selects the txid of a cursor, and that this is
// retained. For a txid or a mark it needs no read of the store.
func (t *Tenant) checkCursorPoint(ctx context.Context, point chain.Point, txid chain.Txid) error {
	current := t.getBackup().Manifest()
	point, err := current.ResolveMark(cmp.Or(point, chain.AtTxid(txid)))
	if err == nil && (point.Txid == nil || restore.CheckRetained(current, point) != nil) {
		var position chain.Position
		position, err = t.resolvePoint(ctx, t.host.history.GetLimits(t.share).PastSQLStore, point)
		point = chain.AtTxid(position.Txid)
	}
	if err == nil && *point.Txid != txid {
		return failure.Errorf(failure.InvalidRequest, "a point of the request is txid %d, but that of the cursor is txid %d", *point.Txid, txid)
	}
	return err
}

// resolveDiffPoints also starts to load the indexes of both points.
func (t *Tenant) resolveDiffPoints(ctx context.Context, from, to chain.Point) (positions [2]chain.Position, _ error) {
	store := t.host.history.GetLimits(t.share).PastSQLStore
	var errs [2]error
	var resolutions sync.WaitGroup
	for index, point := range []chain.Point{from, to} {
		t.host.tasks.Go(func(ctx context.Context) {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			t.getBackup().NewReaderOf(store).PrefetchPoint(ctx, point, t.newPastPageOptions(ctx))
		})
		resolutions.Go(func() {
			positions[index], errs[index] = t.resolvePoint(objectstore.WithUrgentReads(ctx), store, point)
		})
	}
	resolutions.Wait()
	return positions, cmp.Or(errs[0], errs[1])
}

// pointPair is two open points, and what rowdiff.Options.ChangedPages needs of them.
type pointPair struct {
	pages        [2]*restore.Pages
	changedPages iter.Seq[uint32]
}

func (p *pointPair) Close() (err error) {
	for _, pages := range p.pages {
		if pages != nil {
			err = errors.Join(err, pages.Close())
		}
	}
	return err
}

func (t *Tenant) openPointPair(ctx context.Context, positions [2]chain.Position, options restore.PageOptions) (*pointPair, error) {
	pair := &pointPair{}
	loads, loadContext := errgroup.WithContext(ctx)
	for index, position := range positions {
		loads.Go(func() (err error) {
			pair.pages[index], err = t.openPastPages(loadContext, position, options)
			return err
		})
	}
	loads.Go(func() error {
		pages, err := t.listPagesBetween(objectstore.WithUrgentReads(loadContext), positions[0].Txid, positions[1].Txid)
		if errors.Is(err, restore.ErrNeedsFullRestore) || failure.CodeOf(err) == failure.PointExpired {
			return nil // Every row is compared.
		}
		pair.changedPages = concatenatePages(pages...)
		return err
	})
	if err := loads.Wait(); err != nil {
		_ = pair.Close() // err is the cause.
		return nil, err
	}
	return pair, nil
}

// storedDiff is a Diff that owns the pages of its points.
type storedDiff struct {
	*rowdiff.Diff
	points *pointPair
}

func (d *storedDiff) Close() error { return errors.Join(d.Diff.Close(), d.points.Close()) }

// openStoredDiff requires a ctx that lasts until the result is closed.
func (t *Tenant) openStoredDiff(ctx context.Context, positions [2]chain.Position, table string) (*storedDiff, error) {
	pageOptions := t.newPastPageOptions(ctx)
	points, err := t.openPointPair(ctx, positions, pageOptions)
	if err != nil {
		return nil, err
	}
	diff, err := rowdiff.Open(ctx, points.pages[0], points.pages[1], rowdiff.Options{
		Table: table, ChangedPages: points.changedPages, ComputesVirtualColumns: true,
		Engine: t.newEngineOptions(), Memory: t.host.Resources.Memory, Throttle: pageOptions.Throttle,
		ReadSlots: t.host.history.GetLimits(t.share).DiffReads,
	})
	if err != nil {
		_ = points.Close() // err is the cause.
		return nil, err
	}
	return &storedDiff{diff, points}, nil
}

// listPagesBetween returns the pages that the transactions on the path between two txids have patched.
// The path from a txid after a rewind by a switch leads through the target of that rewind.
func (t *Tenant) listPagesBetween(ctx context.Context, first, second chain.Txid) (lists []iter.Seq[uint32], _ error) {
	for current := t.getBackup().Manifest(); first != second; {
		first, second = min(first, second), max(first, second)
		after, next := first, first
		for rewind, isFound := current.FindRewind(after, second); isFound; rewind, isFound = current.FindRewind(after, second) {
			after, next = rewind.Base.Txid, rewind.TargetTxid
		}
		if after < second {
			pages, err := t.listChangedPages(ctx, after, second)
			if err != nil {
				return nil, err
			}
			lists = append(lists, pages)
		}
		second = next
	}
	return lists, nil
}

func concatenatePages(lists ...iter.Seq[uint32]) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for _, pages := range lists {
			for page := range pages {
				if !yield(page) {
					return
				}
			}
		}
	}
}
