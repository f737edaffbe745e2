package tenant

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	if query.Cursor != "" {
		if err := token.Decode(query.Cursor, subject); err != nil {
			return err
		}
		if request.Start = &token.Cursor; query.To == (chain.Point{}) {
			query.To = chain.AtTxid(token.ToTxid)
		}
	}
	positions, err := t.resolveDiffPoints(ctx, query)
	if err != nil {
		return action.MarkTransient(err)
	}
	from, to := positions[0].Txid, positions[1].Txid
	if request.Start != nil && (from != token.FromTxid || to != token.ToTxid) {
		return failure.Errorf(failure.InvalidRequest,
			"the cursor continues the diff from txid %d to %d, but the points are txids %d and %d", token.FromTxid, token.ToTxid, from, to)
	}
	key := pastsql.Key{Owner: t.share, Tenant: t.id, Point: fmt.Sprintf("diff from %d to %d of %q", from, to, query.Table), Opener: t.getBackup()}
	open := func(ctx context.Context) (*storedDiff, error) { return t.openStoredDiff(ctx, positions, query.Table) }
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

func (t *Tenant) resolveDiffPoints(ctx context.Context, query adminapi.DiffQuery) (positions [2]chain.Position, _ error) {
	store := t.host.history.GetLimits(t.share).PastSQLStore
	var errs [2]error
	var resolutions sync.WaitGroup
	for index, point := range []chain.Point{query.From, query.To} {
		if query.Cursor == "" {
			t.host.tasks.Go(func(ctx context.Context) {
				ctx, cancel := context.WithCancel(ctx)
				defer cancel()
				t.getBackup().NewReaderOf(store).PrefetchPoint(ctx, point, t.newPastPageOptions(ctx))
			})
		}
		resolutions.Go(func() {
			positions[index], errs[index] = t.resolvePoint(objectstore.WithUrgentReads(ctx), store, point)
		})
	}
	resolutions.Wait()
	return positions, cmp.Or(errs[0], errs[1])
}

// storedDiff is a Diff that owns the pages of its points.
type storedDiff struct {
	*rowdiff.Diff
	pages [2]*restore.Pages
}

func (d *storedDiff) Close() (err error) {
	if d.Diff != nil {
		err = d.Diff.Close()
	}
	for _, pages := range d.pages {
		if pages != nil {
			err = errors.Join(err, pages.Close())
		}
	}
	return err
}

// openStoredDiff requires a ctx that lasts until the result is closed.
func (t *Tenant) openStoredDiff(ctx context.Context, positions [2]chain.Position, table string) (*storedDiff, error) {
	pageOptions, diff := t.newPastPageOptions(ctx), &storedDiff{}
	options := rowdiff.Options{
		Table: table, ComputesVirtualColumns: true, Engine: t.newEngineOptions(), Memory: t.host.Resources.Memory, Throttle: pageOptions.Throttle,
	}
	loads, loadContext := errgroup.WithContext(ctx)
	for index, position := range positions {
		loads.Go(func() (err error) {
			diff.pages[index], err = t.openPastPages(loadContext, position, pageOptions)
			return err
		})
	}
	loads.Go(func() (err error) {
		from, to := positions[0].Txid, positions[1].Txid
		options.ChangedPages, err = t.listChangedPages(objectstore.WithUrgentReads(loadContext), min(from, to), max(from, to))
		if errors.Is(err, restore.ErrNeedsFullRestore) || failure.CodeOf(err) == failure.PointExpired {
			options.ChangedPages, err = nil, nil // Every row is compared.
		}
		return err
	})
	err := loads.Wait()
	if err == nil {
		diff.Diff, err = rowdiff.Open(ctx, diff.pages[0], diff.pages[1], options)
	}
	if err != nil {
		_ = diff.Close() // err is the cause.
		return nil, err
	}
	return diff, nil
}
