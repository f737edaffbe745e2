package api

import (
	"cmp"
	"context"
	"io"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

// fakeTenant has a real SQL engine and no backup.
type fakeTenant struct {
	cluster     *fakeCluster
	id          chain.TenantID
	name        string
	fixture     *enginetest.Fixture
	deletedAt   atomic.Pointer[time.Time]
	owner       *fakeNode
	tokens      manifest.Tokens
	statusError error
	ownership   engine.Ownership
	share       manifest.Share
	// corruptsExport flips a bit in each exported chunk.
	corruptsExport bool
}

func resolveFakePoint(point chain.Point) chain.Position {
	return chain.Position{Txid: *cmp.Or(point.Txid, new(chain.Txid(99))), Time: *cmp.Or(point.Time, new(chain.Time(1)))}
}

func (f *fakeTenant) ID() chain.TenantID                 { return f.id }
func (f *fakeTenant) Deleted() bool                      { return f.deletedAt.Load() != nil }
func (f *fakeTenant) Sync(ctx context.Context) error     { return f.cluster.runJob(ctx) }
func (f *fakeTenant) Snapshot(ctx context.Context) error { return f.cluster.runJob(ctx) }
func (f *fakeTenant) Compact(ctx context.Context) error  { return f.cluster.runJob(ctx) }

func (f *fakeTenant) GetOwnership() *engine.Ownership { return &f.ownership }

func (f *fakeTenant) UpdateSettings(context.Context, time.Duration, *bool) error { return nil }

func (f *fakeTenant) Tokens() manifest.Tokens {
	defer f.cluster.lock()()
	return f.tokens
}

func (f *fakeTenant) UpdateTokens(_ context.Context, update func(*manifest.Tokens) error) error {
	defer f.cluster.lock()()
	return update(&f.tokens)
}

func (f *fakeTenant) OpenSession(ctx context.Context, readOnly bool) (*engine.Session, error) {
	return f.fixture.Database.OpenSession(ctx, readOnly)
}

func (f *fakeTenant) Status(context.Context) (adminapi.TenantStatus, error) {
	defer f.cluster.lock()()
	return adminapi.TenantStatus{
		Name: f.name, ID: f.id, Owner: f.owner.id, CommitTxid: f.fixture.Store.Position().Txid,
		PageSize: f.fixture.Store.PageSize(), DeletedAt: f.deletedAt.Load(),
	}, f.statusError
}

type corruptView struct{ View }

func (v corruptView) ReadPages(ctx context.Context, firstPage uint32, buffer []byte) error {
	defer func() { buffer[len(buffer)-1] ^= 1 }()
	return v.View.ReadPages(ctx, firstPage, buffer)
}

func (f *fakeTenant) Export(context.Context) (View, error) {
	if f.corruptsExport {
		return corruptView{f.fixture.Store.BeginRead()}, nil
	}
	return f.fixture.Store.BeginRead(), nil
}

func (f *fakeTenant) Generations(context.Context) ([]adminapi.Generation, error) {
	return []adminapi.Generation{{ID: "first"}, {ID: "second", Parent: &adminapi.Parent{Generation: "first"}}}, nil
}

func (f *fakeTenant) ResolvePoint(ctx context.Context, point chain.Point) (chain.Position, error) {
	return resolveFakePoint(point), f.cluster.runJob(ctx)
}

func (f *fakeTenant) RestoreToFile(_ context.Context, point chain.Point) (vfs.File, chain.Position, error) {
	file, err := vfs.CreateUnlinkedFile(vfs.OS, f.cluster.t.TempDir(), "")
	if err == nil {
		_, err = io.WriteString(file, "restored "+point.String())
	}
	return file, resolveFakePoint(point), err
}

func (f *fakeTenant) Restore(ctx context.Context, point chain.Point) (chain.Position, chain.Txid, error) {
	f.deletedAt.Store(nil)
	return resolveFakePoint(point), 99, f.cluster.runJob(ctx)
}

func (f *fakeTenant) RestoreUnlessDeleted(ctx context.Context, point chain.Point) (chain.Position, chain.Txid, error) {
	return resolveFakePoint(point), 99, f.cluster.runJob(ctx)
}

func (f *fakeTenant) Verify(context.Context, adminapi.VerifyRequest) (adminapi.VerifyResult, error) {
	return adminapi.VerifyResult{Damaged: []adminapi.DamagedObject{{Key: "tenants/1", Message: "object tenants/1 is missing"}}}, nil
}

func (f *fakeTenant) Delete(context.Context) error {
	f.deletedAt.Store(new(time.Now()))
	return nil
}

func (f *fakeTenant) Move(_ context.Context, id string) error {
	defer f.cluster.lock()()
	for _, node := range f.cluster.nodes {
		if node.id == id {
			f.owner = node
		}
	}
	return nil
}

func (f *fakeTenant) OpenPastSession(ctx context.Context, _ chain.Point) (*engine.Session, error) {
	return f.OpenSession(ctx, true)
}
