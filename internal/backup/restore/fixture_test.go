package restore

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/segmentstore"
	"bilberry.dev/bilberry/internal/store/snapshot"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
	"bilberry.dev/bilberry/internal/testsupport/mergedtest"
)

// fixture stores a synthetic history as a node would, one explicit step at a time.
type fixture struct {
	*historytest.History
	t         testing.TB
	store     objectstore.Store
	manifest  *manifest.Manifest
	stored    *catalog.Verified
	index     *pack.Index
	chunkSize int
	output    string
}

// newFixture returns a tenant whose first generation starts at history's head and has no snapshot yet.
func newFixture(t testing.TB, store objectstore.Store, history *historytest.History) *fixture {
	base := history.GetHead()
	f := &fixture{History: history, t: t, store: store, stored: &catalog.Verified{}, output: filepath.Join(t.TempDir(), "output.db")}
	f.manifest = &manifest.Manifest{
		Tenant: chain.NewTenantID(), Name: "shop", PageSize: history.GetState(base.Txid).PageSize(), Compacted: base,
		Generations: []manifest.Generation{{ID: "generation-root", Base: base}},
	}
	f.changeOwner(base.Txid)
	return f
}

func (f *fixture) getPosition(txid chain.Txid) chain.Position { return f.GetState(txid).Position() }

func (f *fixture) saveManifest() {
	var err error
	f.stored, err = catalog.SwapManifest(f.t.Context(), f.store, f.stored, f.manifest)
	require.NoError(f.t, err)
}

func (f *fixture) saveIndex() {
	key := pack.IndexKey(f.manifest.Owner.Stream)
	previous, _ := register.Read(f.t.Context(), f.store, key)
	_, err := register.Swap(f.t.Context(), f.store, key, previous, f.index.Encode())
	require.NoError(f.t, err)
}

func (f *fixture) changeOwner(startTxid chain.Txid) {
	m, start := f.manifest, f.getPosition(startTxid)
	if m.Owner.Epoch > 0 {
		m.FormerOwners = append(m.FormerOwners, m.Owner)
	}
	m.Owner = manifest.Ownership{Stream: chain.StreamID{Node: m.Tenant.String(), Number: m.Owner.Epoch + 1}, Epoch: m.Owner.Epoch + 1, Start: start}
	f.index = &pack.Index{}
	f.index.OpenEpoch(1, nil)
	f.putPack(pack.NewBody(), 0, pack.Event{Kind: pack.EventAttach, Tenant: m.Tenant, OwnershipEpoch: m.Owner.Epoch, Head: start})
	f.saveIndex()
	f.saveManifest()
}

func (f *fixture) putPack(body []byte, closedTime chain.Time, events ...pack.Event) (key string) {
	next := &pack.Pack{Stream: f.manifest.Owner.Stream, ID: pack.ID{Epoch: 1, Sequence: f.index.Mark + 1}, ConfirmedSequence: f.index.Mark, Events: events}
	next.ClosedTime, next.ScannedOffset, key = closedTime, f.index.ScannedOffset+uint64(len(events)), next.Key(next.Stream)
	_, err := f.store.Put(f.t.Context(), key, next.Encode(body), objectstore.PutOptions{})
	require.NoError(f.t, err)
	f.index.Apply(next)
	return key
}

func (f *fixture) getNextPackKey() string {
	return pack.ID{Epoch: 1, Sequence: f.index.Mark + 1}.Key(f.manifest.Owner.Stream)
}

// shipPack stores the transactions up to through in one pack. The stored index does not cover it yet.
func (f *fixture) shipPack(after, through chain.Txid) (key string) {
	var encoder segment.InlineEncoder
	encoder.Reset(f.manifest.Tenant)
	for _, record := range f.ListRecords(after, through) {
		encoder.Add(record)
	}
	offset, body := len(pack.NewBody()), encoder.Finish(pack.NewBody())
	return f.putPack(body, 0, pack.Event{
		Kind: pack.EventPiece, Tenant: f.manifest.Tenant, OwnershipEpoch: f.manifest.Owner.Epoch, Head: f.getPosition(through),
		FirstTxid: after + 1, Location: pack.Location{Offset: int64(offset), Length: int64(len(body) - offset)},
	})
}

func (f *fixture) uploadSegment(after, through chain.Txid, merge bool) segment.Ref {
	records := f.ReadRecords(after, through)
	ref, err := segmentstore.Upload(f.t.Context(), f.store, f.manifest.Tenant, records, segmentstore.UploadOptions{})
	require.NoError(f.t, err)
	if merge {
		ref.History.HasHashes = false
		return mergedtest.AddSection(f.t, f.store, f.manifest.Tenant, ref, records, f.manifest.PageSize)
	}
	return ref
}

// shipBulk stores the transaction txid as a segment that a pack references.
func (f *fixture) shipBulk(txid chain.Txid) segment.Ref {
	ref := f.uploadSegment(txid-1, txid, false)
	f.putPack(pack.NewBody(), 0, pack.Event{
		Kind: pack.EventPiece, Tenant: f.manifest.Tenant, OwnershipEpoch: f.manifest.Owner.Epoch, Head: ref.Last,
		FirstTxid: txid, Location: pack.Location{Segment: &ref},
	})
	return ref
}

// addSegment extends the current generation to through.
func (f *fixture) addSegment(through chain.Txid, merge bool) segment.Ref {
	generation := f.manifest.CurrentGeneration()
	ref := f.uploadSegment(generation.End().Txid, through, merge)
	generation.Segments, f.manifest.Compacted = append(generation.Segments, ref), ref.Last
	f.saveManifest()
	f.index.DropCompacted(f.manifest.Tenant, through)
	f.saveIndex()
	return ref
}

func (f *fixture) newParent(txid chain.Txid) *manifest.Parent {
	m := f.manifest
	return &manifest.Parent{Tenant: m.Tenant, TenantName: m.Name, Generation: m.CurrentGeneration().ID, Txid: txid, Checksum: f.getPosition(txid).Checksum}
}

func (f *fixture) startGeneration(base chain.Txid) {
	next := manifest.Generation{ID: fmt.Sprint("generation-", f.stored.Revision), Parent: f.newParent(base), Base: f.getPosition(base)}
	f.manifest.Generations = append(f.manifest.Generations, next)
	f.saveManifest()
}

func (f *fixture) addSnapshot() manifest.Snapshot {
	generation := f.manifest.CurrentGeneration()
	uploaded, err := snapshot.Upload(f.t.Context(), f.store, f.manifest.Tenant, generation.ID, f.GetState(generation.Base.Txid), snapshot.Options{ChunkSize: f.chunkSize})
	require.NoError(f.t, err)
	generation.Snapshot = &uploaded
	f.saveManifest()
	return uploaded
}

func (f *fixture) archiveOldestGeneration() manifest.Archive {
	m := f.manifest
	archive, err := catalog.WriteArchive(f.t.Context(), f.store, m.Tenant, m.Generations[:1])
	require.NoError(f.t, err)
	m.Archives, m.Generations = append(m.Archives, archive), m.Generations[1:]
	f.saveManifest()
	return archive
}

func (f *fixture) forkTenant(txid chain.Txid) *fixture {
	fork := newFixture(f.t, f.store, f.Fork(uint64(txid), txid))
	fork.manifest.Generations[0].Parent = f.newParent(txid)
	fork.saveManifest()
	return fork
}

func (f *fixture) openReader() *Reader {
	reader, err := Open(f.t.Context(), f.store, f.manifest.Tenant)
	require.NoError(f.t, err)
	return reader
}

// restorePoint restores point and checks that the output is either exactly the
// state at expectedTxid or absent, with no temporary file left.
func (f *fixture) restorePoint(reader *Reader, point chain.Point, expectedTxid chain.Txid) (Result, error) {
	f.t.Helper()
	result, restoreErr := reader.ToFile(f.t.Context(), point, f.output, Options{})
	if restoreErr == nil {
		require.Equal(f.t, f.getPosition(expectedTxid), result.Position, point)
		actual, err := os.ReadFile(f.output)
		require.NoError(f.t, err)
		require.True(f.t, bytes.Equal(f.GetState(expectedTxid).Bytes(), actual), "output differs from txid %d", expectedTxid)
		require.NoError(f.t, os.Remove(f.output))
	}
	f.requireNoFile()
	return result, restoreErr
}

func (f *fixture) requireNoFile() {
	f.t.Helper()
	entries, err := os.ReadDir(filepath.Dir(f.output))
	require.NoError(f.t, err)
	require.Empty(f.t, entries)
}

func (f *fixture) requireExact(point chain.Point, expectedTxid chain.Txid) Result {
	f.t.Helper()
	result, err := f.restorePoint(f.openReader(), point, expectedTxid)
	require.NoError(f.t, err)
	return result
}

func (f *fixture) requireExactTxids(first, last chain.Txid) {
	f.t.Helper()
	for txid := first; txid <= last; txid++ {
		f.requireExact(chain.AtTxid(txid), txid)
	}
}

func (f *fixture) requireFailure(point chain.Point, expectedCode failure.Code, expectedKey string) (message string) {
	f.t.Helper()
	_, err := f.openReader().ToFile(f.t.Context(), point, f.output, Options{})
	require.Equal(f.t, expectedCode, failure.CodeOf(err), "%s: %v", point, err)
	require.Equal(f.t, expectedKey, failure.From(err).Key, err)
	f.requireNoFile()
	return err.Error()
}

// findTxidAt returns the last commit at or before limit.
func (f *fixture) findTxidAt(limit chain.Time) chain.Txid {
	txid := f.GetHead().Txid
	for f.getPosition(txid).Time > limit {
		txid--
	}
	return txid
}

// commitMergeable commits transactions that edit the same pages often enough for a merged section.
func (f *fixture) commitMergeable() chain.Txid {
	pages := make([]int, 64)
	for index := range pages {
		pages[index] = index + 1
	}
	for index := range 40 {
		pageCount := len(pages) - index%5
		f.Commit(pageCount, pages[:pageCount]...)
	}
	return f.GetHead().Txid
}
