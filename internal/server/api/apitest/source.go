package apitest

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/control/follow"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/admin"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

//revive:disable:exported Fakes are described by their interfaces, and helpers by their names.

var sampleSession = sourceapi.Session{Name: "shop", Tenant: chain.TenantID{1}, Epoch: 1}

// sourceSampleBodies has the valid bodies of the routes for followed files.
var sourceSampleBodies = map[string]string{
	"register_source":     `{"agent":"a","host":"h","path":"/shop.db","page_size":4096}`,
	"read_page_hashes":    string(sourceapi.HashRequest{Session: sampleSession, FirstPage: 1}.Encode()),
	"stage_pages":         string(sourceapi.StagedPages{Session: sampleSession}.Encode()),
	"commit_transactions": string(sourceapi.Batch{Session: sampleSession}.Encode()),
	"send_heartbeat":      string(sourceapi.Heartbeat{}.Encode()),
	"revoke_agent_tokens": `{"all":true}`,
}

func (n *Node) OpenStore(context.Context) (objectstore.Store, error) { return n.Cluster.store, nil }
func (n *Node) IsUpgraded() bool                                     { return true }

func (n *Node) StartCopy(_ context.Context, request follow.CopyRequest) (sourceapi.State, error) {
	return sourceapi.State{Session: sourceapi.Session{Name: request.Name, Node: n.ID, Epoch: 1}}, nil
}

func (n *Node) FindCopy(name string) (admin.Copy, error) {
	return nil, failure.Errorf(failure.NotFound, "node %s has no copy for %q", n.ID, name)
}

// fakeFeed accepts every call and keeps nothing. test/follow covers feeds on whole nodes.
type fakeFeed struct{}

func (f *Tenant) GetFeed() admin.Feed { return fakeFeed{} }

func (fakeFeed) RecordStoredWatermark(manifest.Watermark)                {}
func (fakeFeed) AcceptReport(sourceapi.FileReport) follow.Acceptance     { return follow.Acceptance{} }
func (fakeFeed) StagePages(context.Context, sourceapi.StagedPages) error { return nil }

func (fakeFeed) ReadPageHashes(context.Context, sourceapi.HashRequest) ([]chain.Checksum, error) {
	return nil, nil
}

func (fakeFeed) CommitBatch(context.Context, sourceapi.Batch) (sourceapi.State, error) {
	return sourceapi.State{Session: sampleSession}, nil
}

func (fakeFeed) Register(context.Context, sourceapi.Registration, bool) (sourceapi.State, error) {
	return sourceapi.State{Session: sampleSession}, nil
}

func (fakeFeed) ReportCutover(context.Context, sourceapi.CutoverReport) (sourceapi.State, error) {
	return sourceapi.State{Session: sampleSession}, nil
}

func (fakeFeed) CutOver(context.Context, adminapi.CutoverRequest) (adminapi.CutoverResult, error) {
	return adminapi.CutoverResult{}, nil
}
