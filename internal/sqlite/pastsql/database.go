// Package pastsql runs read-only SQL on past states of a database, whose pages are read on demand.
package pastsql

import (
	"context"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// Database serves SQL sessions on one immutable state.
type Database struct {
	pages  *pagestore.Store
	engine *engine.Database
}

// Open returns a Database that owns source. confirm must succeed before each response. It replaces options.Gate.
func Open(source chain.PageSource, options engine.Options, confirm func(context.Context) error) *Database {
	pages := pagestore.OpenReadOnly(source)
	options.Gate, options.CheckClock = readOnlyGate(confirm), nil // No write to a temporary table leads to a commit.
	return &Database{pages: pages, engine: engine.Open(pages, options)}
}

// OpenSession starts a session that refuses every write.
func (d *Database) OpenSession(ctx context.Context) (*engine.Session, error) {
	return d.engine.OpenSession(ctx, true)
}

// OpenScratchSession starts a maintenance session that may write temporary tables of a few times the size of the state.
func (d *Database) OpenScratchSession(ctx context.Context) (*engine.Session, error) {
	const tempBytesPerStateByte = 4
	session, err := d.engine.OpenSession(ctx, false)
	if err != nil {
		return nil, err
	}
	tempBytes := tempBytesPerStateByte * int64(d.pages.Position().PageCount) * int64(d.pages.PageSize())
	if err := session.StartMaintenance(ctx, engine.Maintenance{TempBytes: tempBytes}); err != nil {
		session.Close()
		return nil, err
	}
	return session, nil
}

// Close ends the sessions and closes the source.
func (d *Database) Close() error {
	d.engine.Close()
	return d.pages.Close()
}

type readOnlyGate func(context.Context) error

func (readOnlyGate) AdmitWrite(context.Context, bool) error {
	return failure.Errorf(failure.Forbidden, "a past point is read-only; fork it to write")
}

func (g readOnlyGate) Confirm(ctx context.Context, _ chain.Txid, _ bool) error { return g(ctx) }
