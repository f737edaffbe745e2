package tenant

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// View is a state of the database. It keeps the database open until Close.
type View struct {
	*pagestore.View
	release func()
}

// Close releases the view. It is idempotent.
func (v View) Close() error {
	defer v.release()
	return v.View.Close()
}

// ExportView is a View whose errors reach a client.
type ExportView struct{ View }

// ReadPages implements chain.PageSource.
func (v ExportView) ReadPages(ctx context.Context, firstPage uint32, buffer []byte) error {
	return action.MarkTransient(v.View.ReadPages(ctx, firstPage, buffer))
}

// fetchAbsentPages reads every page, which makes the files keep those that they lacked.
func (v View) fetchAbsentPages(ctx context.Context) error {
	const bufferBytes = 8 << 20
	pageSize, pageCount := uint32(v.PageSize()), v.Position().PageCount
	buffer := make([]byte, min(pageCount, bufferBytes/pageSize)*pageSize)
	for readCount := uint32(0); readCount < pageCount; {
		count := min(pageCount-readCount, bufferBytes/pageSize)
		if err := cmp.Or(ctx.Err(), v.ReadPages(ctx, readCount+1, buffer[:count*pageSize])); err != nil {
			return err
		}
		readCount += count
	}
	return nil
}

func (d *database) openView(ctx context.Context, open func(*pagestore.Store) (*pagestore.View, error)) (View, error) {
	pages, err := d.acquirePages(ctx)
	if err != nil {
		return View{}, err
	}
	view, err := open(pages)
	if err != nil {
		d.releasePages()
		return View{}, err
	}
	return View{view, sync.OnceFunc(d.releasePages)}, nil
}

// openViewOfDamagedFiles opens a snapshot view although the database does not open: the
// view may not contain the damaged pages. No rebuild starts until the view is closed.
func (d *database) openViewOfDamagedFiles(generationID string) (_ View, err error) {
	d.filesMutex.Lock()
	defer func() {
		if err != nil {
			d.filesMutex.Unlock()
		}
	}()
	if d.isOpen() {
		return View{}, errors.New("the database has been rebuilt")
	}
	pages, err := d.executor.local.OpenCheckpoint()
	if err != nil {
		return View{}, err
	}
	view, err := pages.OpenSnapshotView(generationID)
	if err != nil {
		return View{}, errors.Join(err, pages.Close())
	}
	return View{view, sync.OnceFunc(func() {
		_ = pages.Close() // Nothing was written.
		d.filesMutex.Unlock()
	})}, nil
}
