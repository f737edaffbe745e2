// Package enginetest opens an engine.Database on a real page store for tests.
package enginetest

import (
	"cmp"
	"context"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
)

// Options configures a Fixture.
type Options struct {
	PageSize   int // default 4096
	AutoVacuum int
	ImportPath string           // a database file that is moved into the store, instead of an empty one
	Base       chain.PageSource // if not nil, the store is sparse and starts from it
	Limits     engine.Limits
	Scheduler  *timeslice.Scheduler
	HeapBudget *engine.HeapBudget
	Owner      resource.Owner // default "tenant"
	// Disk provides the space of the page store, and TempDisk that of temporary files.
	Disk, TempDisk     *resource.Pool
	Descriptors        *resource.Pool
	AllowsNewFunctions func() bool
	// OmitsSummaries turns the counting of rows off.
	OmitsSummaries bool
}

// Hooks replace the node log and the gate. A nil hook succeeds.
type Hooks struct {
	Append     func(chain.Record) error
	AdmitWrite func() error
	// AdmitsDeletions admits a deletion without calling AdmitWrite.
	AdmitsDeletions bool
	Confirm         func(txid chain.Txid, committed bool) error
}

// Fixture is a Database whose log discards its records and is always durable.
type Fixture struct {
	Store           *pagestore.Store
	Database        *engine.Database
	TempDirectory   string
	PendingRewrites engine.PendingRewrites

	hooks atomic.Pointer[Hooks]
}

func installDatabase(t testing.TB, options Options) (directory string) {
	path, directory := options.ImportPath, t.TempDir()
	if base := options.Base; base != nil {
		require.NoError(t, pagestore.InstallSparse(vfs.OS, directory, base.PageSize(), base.Position()))
		return directory
	}
	if path == "" {
		path = filepath.Join(t.TempDir(), "empty.db")
		require.NoError(t, engine.CreateFile(vfs.OS, path, cmp.Or(options.PageSize, 4096), options.AutoVacuum))
	}
	_, err := pagestore.Install(t.Context(), vfs.OS, directory, path, 0, chain.Now())
	require.NoError(t, err)
	return directory
}

// Open returns a Fixture that is closed when the test ends.
func Open(t testing.TB, options Options) *Fixture {
	t.Helper()
	var err error
	fixture := &Fixture{TempDirectory: t.TempDir()}
	fixture.SetHooks(Hooks{})
	fixture.Store, err = pagestore.Open(installDatabase(t, options), pagestore.Options{
		Log: fixture, Disk: options.Disk, Owner: "tenant",
		OpenBase: func(context.Context, chain.Position) (chain.PageSource, error) { return options.Base, nil },
	})
	require.NoError(t, err)
	writesSummaries := func() bool { return options.AllowsNewFunctions == nil || options.AllowsNewFunctions() }
	if options.OmitsSummaries {
		writesSummaries = nil
	}
	fixture.Database = engine.Open(fixture.Store, engine.Options{
		Gate: fixture, Limits: options.Limits, Scheduler: options.Scheduler, WritesSummaries: writesSummaries,
		AllowsNewFunctions: options.AllowsNewFunctions, HeapBudget: options.HeapBudget, TempDirectory: fixture.TempDirectory,
		Disk: options.TempDisk, Descriptors: options.Descriptors, Owner: cmp.Or(options.Owner, "tenant"),
		PendingRewrites: &fixture.PendingRewrites,
	})
	t.Cleanup(func() {
		fixture.Database.Close()
		require.NoError(t, fixture.Store.Close())
	})
	return fixture
}

// SetHooks replaces all hooks.
func (f *Fixture) SetHooks(hooks Hooks) { f.hooks.Store(&hooks) }

// OpenSession returns a read-write session.
func (f *Fixture) OpenSession(t testing.TB) *engine.Session {
	t.Helper()
	session, err := f.Database.OpenSession(t.Context(), false)
	require.NoError(t, err)
	return session
}

// ExportBytes returns the latest state as a database file.
func (f *Fixture) ExportBytes(t testing.TB) []byte {
	t.Helper()
	view := f.Store.BeginRead()
	content := make([]byte, int(view.Position().PageCount)*view.PageSize())
	require.NoError(t, view.ReadPages(t.Context(), 1, content))
	require.NoError(t, view.Close())
	return content
}

// Append implements pagestore.Log.
func (f *Fixture) Append(record chain.Record) (chain.Time, error) {
	if hook := f.hooks.Load().Append; hook != nil {
		return chain.Now(), hook(record)
	}
	return chain.Now(), nil
}

// WaitDurable implements pagestore.Log.
func (*Fixture) WaitDurable(context.Context, chain.Txid) error { return nil }

// AdmitWrite implements engine.Gate.
func (f *Fixture) AdmitWrite(_ context.Context, isDeletion bool) error {
	if isDeletion && f.hooks.Load().AdmitsDeletions {
		return nil
	}
	if hook := f.hooks.Load().AdmitWrite; hook != nil {
		return hook()
	}
	return nil
}

// Confirm implements engine.Gate.
func (f *Fixture) Confirm(_ context.Context, txid chain.Txid, committed bool) error {
	if hook := f.hooks.Load().Confirm; hook != nil {
		return hook(txid, committed)
	}
	return nil
}
