package lastcopy_test

import (
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
	"bilberry.dev/bilberry/internal/tools/simulation/lastcopy"
)

const (
	evidenceWindow = 10 * time.Second
	ownLog         = "/data/log/1-1"
	replicaLog     = "/data/replicas/other-1-1/0"
)

// fixture plays the service for one tenant on the node "owner". The tenant starts with a snapshot of txid 0.
type fixture struct {
	t          *testing.T
	oracle     *lastcopy.Oracle
	server     *emulator.InProcessServer
	store      objectstore.Store
	disks      map[string]*memfs.Disk
	files      vfs.FS
	tenant     chain.TenantID
	current    *catalog.Verified
	horizons   map[chain.TenantID]chain.Txid
	violations []lastcopy.Violation
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{
		t: t, tenant: chain.NewTenantID(), horizons: map[chain.TenantID]chain.Txid{},
		disks: map[string]*memfs.Disk{"owner": memfs.NewDisk(0), "other": memfs.NewDisk(0)},
	}
	f.oracle = lastcopy.New(lastcopy.Options{
		CloneStore:     func() *memstore.Store { return f.server.CloneContents(emulatortest.InProcessBucketAndPrefix) },
		Disks:          func() map[string]*memfs.Disk { return f.disks },
		IsRetained:     func(tenant chain.TenantID, txid chain.Txid) bool { return txid >= f.horizons[tenant] },
		EvidenceWindow: evidenceWindow,
		Report:         func(violation lastcopy.Violation) { f.violations = append(f.violations, violation) },
	})
	f.server = emulatortest.StartInProcess(t, emulator.InProcessOptions{
		Profile: emulator.ProfileNone, Hooks: emulator.Hooks{BeforeReplace: f.oracle.BeforeReplace},
	})
	f.store = emulatortest.OpenInProcessClient(t, f.server, objectstore.Options{})
	f.files = f.disks["owner"].NewProcess(func(call memfs.Call) error {
		f.oracle.BeforeFileCall("owner", call)
		return nil
	})
	f.current = f.createManifest(f.tenant, manifest.Generation{ID: "first", Base: state(0).Position(), Snapshot: f.uploadSnapshot(0)})
	return f
}

func (f *fixture) createManifest(tenant chain.TenantID, first manifest.Generation) *catalog.Verified {
	created, err := catalog.CreateManifest(f.t.Context(), f.store, &manifest.Manifest{
		Tenant: tenant, Name: "shop", PageSize: pageSize, Compacted: first.Base, Generations: []manifest.Generation{first},
	})
	require.NoError(f.t, err)
	return created
}

func (f *fixture) updateManifest(change func(*manifest.Manifest)) {
	next := f.current.Manifest.Clone()
	change(next)
	var err error
	f.current, err = catalog.SwapManifest(f.t.Context(), f.store, f.current, next)
	require.NoError(f.t, err)
}

func (f *fixture) uploadSnapshot(txid chain.Txid) *manifest.Snapshot {
	uploaded, err := snapshot.Upload(f.t.Context(), f.store, f.tenant, fmt.Sprint(txid), state(txid), snapshot.Options{})
	require.NoError(f.t, err)
	return &uploaded
}

func (f *fixture) getFirstChunkKey() string {
	return f.current.Manifest.Generations[0].Snapshot.Chunks[0].Key
}

// startGeneration commits a generation at txid, which has no snapshot if stored is nil.
func (f *fixture) startGeneration(reason string, txid chain.Txid, stored *manifest.Snapshot) {
	f.updateManifest(func(m *manifest.Manifest) {
		base := state(txid).Position()
		parent := &manifest.Parent{Tenant: f.tenant, Generation: "first", Txid: txid, Checksum: base.Checksum}
		next := manifest.Generation{ID: "second", Parent: parent, Reason: reason, Base: base, Snapshot: stored}
		m.Generations = append(m.Generations, next)
	})
}

func (f *fixture) uploadSegment(after, through chain.Txid) segment.Ref {
	ref, err := segmentstore.Upload(f.t.Context(), f.store, f.tenant, readRecords(after, through), segmentstore.UploadOptions{})
	require.NoError(f.t, err)
	return ref
}

// commitSegments makes refs the only segments of the first generation.
func (f *fixture) commitSegments(refs ...segment.Ref) {
	f.updateManifest(func(m *manifest.Manifest) { m.Generations[0].Segments, m.Compacted = refs, refs[len(refs)-1].Last })
}

// publishPack stores the transactions in a pack, or in bulk with a reference in the pack, and returns the pack's key.
func (f *fixture) publishPack(after, through chain.Txid, bulk *segment.Ref) string {
	body, location := pack.NewBody(), pack.Location{Segment: bulk}
	if bulk == nil {
		var encoder segment.InlineEncoder
		encoder.Reset(f.tenant)
		for _, record := range listRecords(after, through) {
			encoder.Add(record)
		}
		location.Offset = int64(len(body))
		body = encoder.Finish(body)
		location.Length = int64(len(body)) - location.Offset
	}
	directory := pack.Pack{
		Stream: chain.StreamID{Node: "owner", Number: 1}, ID: pack.ID{Epoch: 1, Sequence: uint64(through)},
		Events: []pack.Event{{
			Kind: pack.EventPiece, Tenant: f.tenant, FirstTxid: after + 1, Head: state(through).Position(), Location: location,
		}},
	}
	key := directory.Key(directory.Stream)
	_, err := f.store.Put(f.t.Context(), key, directory.Encode(body), objectstore.PutOptions{})
	require.NoError(f.t, err)
	return key
}

func (f *fixture) writeLog(node, directory string, after, through chain.Txid) {
	log, err := logfile.Open(f.disks[node].NewProcess(nil), directory, 0)
	require.NoError(f.t, err)
	for _, record := range listRecords(after, through) {
		_, _, err := log.Append(nodelog.AppendEntry(nil, &nodelog.Entry{Kind: nodelog.KindRecord, Tenant: f.tenant, Record: record}))
		require.NoError(f.t, err)
	}
	_, err = log.Sync()
	require.NoError(f.t, err)
	require.NoError(f.t, log.Close())
}

func (f *fixture) getTenantDirectory() string { return path.Join("/data/tenants", f.tenant.String()) }

func (f *fixture) installDatabase(files vfs.FS, txid chain.Txid) {
	require.NoError(f.t, vfs.WriteFile(files, "/upload", state(txid).encodeFile()))
	_, err := pagestore.Install(f.t.Context(), files, f.getTenantDirectory(), "/upload", txid, state(txid).Position().Time)
	require.NoError(f.t, err)
}

// retireDatabase returns the directory of a new retired database at txid.
func (f *fixture) retireDatabase(txid chain.Txid, suffix string) string {
	f.installDatabase(f.files, txid)
	directory := "/data/retired/" + f.tenant.String() + "-" + suffix
	require.NoError(f.t, vfs.CreateDirectory(f.files, path.Dir(directory)))
	require.NoError(f.t, f.files.Rename(f.getTenantDirectory(), directory))
	return directory
}

// checkpointThrough brings the owner's database to txid, and keeps a view of its old state if viewName is not empty.
func (f *fixture) checkpointThrough(txid chain.Txid, viewName string) {
	pages, err := pagestore.Open(f.getTenantDirectory(), pagestore.Options{FS: f.files})
	require.NoError(f.t, err)
	defer pages.Close()
	if viewName != "" {
		view, err := pages.CreateSnapshotView(f.t.Context(), viewName)
		require.NoError(f.t, err)
		require.NoError(f.t, view.Close())
	}
	require.NoError(f.t, pages.Replay(f.t.Context(), readRecords(pages.Position().Txid, txid)))
	require.NoError(f.t, pages.Checkpoint(f.t.Context()))
}

func (f *fixture) damageObject(key, action string) {
	f.oracle.BeforeObjectDamage(key)
	require.NoError(f.t, f.server.Damage(emulator.Damage{Key: key, Action: action}))
}

func (f *fixture) deleteObject(key string) { require.NoError(f.t, f.store.Delete(f.t.Context(), key)) }

func (f *fixture) removeDirectory(directory string) {
	require.NoError(f.t, f.files.RemoveAll(directory))
}
