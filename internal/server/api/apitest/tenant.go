package apitest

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
	"bilberry.dev/bilberry/internal/server/admin"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

//revive:disable:exported Fakes are described by their interfaces, and helpers by their names.

// Tenant has a real SQL engine and no backup.
type Tenant struct {
	Cluster     *Cluster
	id          chain.TenantID
	name        string
	Fixture     *enginetest.Fixture
	DeletedAt   atomic.Pointer[time.Time]
	Owner       *Node
	tokens      manifest.Tokens
	StatusError error
	ownership   engine.Ownership
	Share       manifest.Share
	// CorruptsExport flips a bit in each exported chunk.
	CorruptsExport bool
}

func ResolveFakePoint(point chain.Point) chain.Position {
	return chain.Position{Txid: *cmp.Or(point.Txid, new(chain.Txid(99))), Time: *cmp.Or(point.Time, new(chain.Time(1)))}
}

func (f *Tenant) ID() chain.TenantID                 { return f.id }
func (f *Tenant) IsDeleted() bool                    { return f.DeletedAt.Load() != nil }
func (f *Tenant) Sync(ctx context.Context) error     { return f.Cluster.runJob(ctx) }
func (f *Tenant) Snapshot(ctx context.Context) error { return f.Cluster.runJob(ctx) }
func (f *Tenant) Compact(ctx context.Context) error  { return f.Cluster.runJob(ctx) }

func (f *Tenant) GetOwnership() *engine.Ownership { return &f.ownership }

func (f *Tenant) UpdateSettings(context.Context, adminapi.TenantSettings) error { return nil }

func (f *Tenant) GetTokens() manifest.Tokens {
	defer f.Cluster.lock()()
	return f.tokens
}

func (f *Tenant) UpdateTokens(_ context.Context, update func(*manifest.Tokens) error) error {
	defer f.Cluster.lock()()
	return update(&f.tokens)
}

func (f *Tenant) OpenSession(ctx context.Context, readOnly bool) (*engine.Session, error) {
	return f.Fixture.Database.OpenSession(ctx, readOnly)
}

func (f *Tenant) GetStatus(context.Context) (adminapi.TenantStatus, error) {
	defer f.Cluster.lock()()
	return adminapi.TenantStatus{
		Name: f.name, ID: f.id, Owner: f.Owner.ID, CommitTxid: f.Fixture.Store.Position().Txid,
		PageSize: f.Fixture.Store.PageSize(), DeletedAt: f.DeletedAt.Load(),
	}, f.StatusError
}

type corruptView struct{ admin.View }

func (v corruptView) ReadPages(ctx context.Context, firstPage uint32, buffer []byte) error {
	defer func() { buffer[len(buffer)-1] ^= 1 }()
	return v.View.ReadPages(ctx, firstPage, buffer)
}

func (f *Tenant) Export(context.Context) (admin.View, error) {
	if f.CorruptsExport {
		return corruptView{f.Fixture.Store.BeginRead()}, nil
	}
	return f.Fixture.Store.BeginRead(), nil
}

func (f *Tenant) Generations(context.Context) ([]adminapi.Generation, error) {
	return []adminapi.Generation{{ID: "first"}, {ID: "second", Parent: &adminapi.Parent{Generation: "first"}}}, nil
}

func (f *Tenant) ResolvePoint(ctx context.Context, point chain.Point) (chain.Position, error) {
	return ResolveFakePoint(point), f.Cluster.runJob(ctx)
}

func (f *Tenant) RestoreToFile(_ context.Context, point chain.Point) (vfs.File, chain.Position, error) {
	file, err := vfs.CreateUnlinkedFile(vfs.OS, f.Cluster.T.TempDir(), "")
	if err == nil {
		_, err = io.WriteString(file, "restored "+point.String())
	}
	return file, ResolveFakePoint(point), err
}

func (f *Tenant) Restore(ctx context.Context, parameters adminapi.RestoreParameters) (adminapi.RestoreResult, error) {
	if parameters.MayUseDeleted && !parameters.IsDryRun {
		f.DeletedAt.Store(nil)
	}
	receipt := adminapi.NewReceipt(ResolveFakePoint(parameters.Point))
	discarded := adminapi.DiscardedCommits{DiscardedCommitCount: new(uint64)}
	return adminapi.RestoreResult{UndoTxid: 99, Receipt: receipt, DiscardedCommits: discarded, DryRun: parameters.IsDryRun}, f.Cluster.runJob(ctx)
}

func (f *Tenant) Verify(context.Context, adminapi.VerifyRequest) (adminapi.VerifyResult, error) {
	return adminapi.VerifyResult{Damaged: []adminapi.DamagedObject{{Key: "tenants/1", Message: "object tenants/1 is missing"}}}, nil
}

func (f *Tenant) Delete(context.Context) error {
	f.DeletedAt.Store(new(time.Now()))
	return nil
}

func (f *Tenant) Move(_ context.Context, id string) error {
	defer f.Cluster.lock()()
	for _, node := range f.Cluster.Nodes {
		if node.ID == id {
			f.Owner = node
		}
	}
	return nil
}

func (f *Tenant) OpenPastSession(ctx context.Context, _ chain.Point) (*engine.Session, error) {
	return f.OpenSession(ctx, true)
}

// ReplaceOwner is a move after which the former owner's object keeps its state.
func (f *Tenant) ReplaceOwner(owner *Node) *Tenant {
	defer f.Cluster.lock()()
	moved := &Tenant{Cluster: f.Cluster, id: f.id, name: f.name, Fixture: f.Fixture, Owner: owner}
	f.Cluster.Tenants[f.name] = moved
	return moved
}
