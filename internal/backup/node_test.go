package backup

import (
	"bytes"
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/log/stream/streamtest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

const day = 24 * time.Hour

var errUnavailable = failure.Errorf(failure.Unavailable, "injected store failure")

func TestMain(m *testing.M) {
	if os.Getenv("BILBERRY_TEST_LOG") == "" {
		slog.SetDefault(slog.New(slog.DiscardHandler))
	}
	os.Exit(m.Run())
}

// node runs a Service and a real stream writer over model databases.
type node struct {
	t        *testing.T
	store    *memstore.Store
	options  Options
	streamID chain.StreamID
	epoch    uint64
	// forkLifetime, if not zero, makes forks shared.
	forkLifetime time.Duration
	random       *rand.Rand
	directory    string
	databases    []*database
	// keepsHook makes the store hook outlive a restart or failover.
	keepsHook bool
	// omitsHashes makes later records lack their hashes, as those of format 1 do, and postpones a new database's format upgrade.
	omitsHashes bool
	// writesImages makes commits log the whole of the page that they change.
	writesImages bool

	// The remaining fields belong to the running incarnation.
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	log     *streamtest.Log
	writer  *stream.Writer
	service *Service
}

// runNode runs test on a started node under a fake clock.
func runNode(t *testing.T, options Options, test func(*testing.T, *node)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		n := &node{
			t: t, store: memstore.New(), options: options, streamID: chain.StreamID{Node: "node", Number: 1},
			random: rand.New(rand.NewPCG(1, 2)), directory: t.TempDir(),
		}
		n.startIncarnation()
		defer n.stopIncarnation()
		test(t, n)
	})
}

func (n *node) startIncarnation() {
	ctx, cancel := context.WithCancel(n.t.Context())
	n.epoch++
	writer, err := stream.OpenEpoch(ctx, n.store, n.streamID, n.epoch, nil)
	require.NoError(n.t, err)
	n.options.Store, n.options.Stream = n.store, writer
	service, log := NewService(n.options), streamtest.NewLog(chain.Now())
	n.ctx, n.cancel, n.log, n.writer, n.service = ctx, cancel, log, writer, service
	n.running.Go(func() { _ = service.Run(ctx) })
	n.running.Go(func() {
		// These tests span months, in which heartbeat packs would be most of the work.
		_ = writer.Run(ctx, log, stream.Options{GCGrace: n.options.GCGrace, HeartbeatInterval: 1e5 * time.Hour, OnPublished: service.NotifyPublished,
			OnIndexLost: service.NotifyIndexLost})
	})
}

func (n *node) stopIncarnation() {
	n.cancel()
	n.running.Wait()
}

func (n *node) stopAndSeal() {
	n.stopIncarnation()
	if !n.keepsHook {
		n.store.SetHook(nil)
	}
	ctx, epoch := n.t.Context(), n.writer.Epoch()
	advanceClock(time.Millisecond)
	_, err := stream.BeginRecovery(ctx, n.store, n.streamID, epoch)
	require.NoError(n.t, err)
	require.NoError(n.t, stream.Seal(ctx, n.store, n.streamID, epoch, n.log.End(), n.log.ReadEntries, stream.SealOptions{}))
}

// restartProcess stops the node and adopts every database in a new epoch.
func (n *node) restartProcess() {
	n.stopAndSeal()
	n.startIncarnation()
	n.databases = slices.DeleteFunc(n.databases, func(d *database) bool {
		current, err := n.service.Discard(n.ctx, d.id)
		require.NoError(n.t, err)
		if current != nil {
			d.tenant = n.service.Adopt(current, d)
		}
		return current == nil
	})
}

// failOver moves every database to a new stream, without its local log and views.
func (n *node) failOver() {
	n.stopAndSeal()
	require.NoError(n.t, stream.Abandon(n.t.Context(), n.store, n.streamID, n.writer.Epoch()))
	n.streamID.Number++
	n.epoch = 0
	n.startIncarnation()
	for _, d := range n.databases {
		d.eraseLocalState()
		current, err := catalog.ReadVerified(n.ctx, n.store, d.id)
		require.NoError(n.t, err)
		next := current.Manifest.Clone()
		next.FormerOwners = append(next.FormerOwners, next.Owner)
		next.Owner, err = n.attachDatabase(d, next.Owner.Epoch+1)
		require.NoError(n.t, err)
		current, err = catalog.SwapManifest(n.ctx, n.store, current, next)
		require.NoError(n.t, err)
		d.tenant = n.service.Adopt(current, d)
	}
}

func (n *node) attachDatabase(d *database, epoch uint64) (manifest.Ownership, error) {
	head := d.getHead().position
	closed, _ := n.log.CloseTime()
	n.log.Attach(d.id, epoch, head)
	return manifest.Ownership{Stream: n.streamID, Epoch: epoch, Start: head, ClosedTime: closed}, n.writer.Flush(n.ctx, d.id)
}

func (n *node) addDatabase(id chain.TenantID, base databaseState, parent *manifest.Parent) (*database, error) {
	d := &database{
		id: id, name: "tenant-" + id.String(), directory: filepath.Join(n.directory, id.String()), states: []databaseState{base},
		store: n.store, records: map[chain.Txid][]chain.Record{}, views: map[string]databaseState{},
	}
	n.databases = append(n.databases, d)
	owner, err := n.attachDatabase(d, 1)
	if err != nil {
		return nil, err
	}
	request := CreateRequest{Tenant: id, Name: d.name, PageSize: testPageSize, Owner: owner, Reason: manifest.ReasonCreate, Parent: parent}
	for _, source := range n.databases {
		if parent != nil && source.id == parent.Tenant {
			request.SourceRetention = source.tenant.Manifest().Retention
			request.Lifetime, request.IsShared = n.forkLifetime, n.forkLifetime > 0
			request.Ancestors = source.tenant.Manifest().ListAncestors(parent.Txid)
		}
	}
	if d.tenant, err = n.service.Create(n.ctx, request, d); err != nil {
		return nil, err
	}
	defer d.isNameBound.Store(true)
	return d, catalog.BindNewName(n.ctx, n.store, d.name, id)
}

func (n *node) createDatabase() *database {
	base := newDatabaseState(0, [][]byte{fillRandomBytes(n.random, make([]byte, testPageSize))})
	d, err := n.addDatabase(chain.NewTenantID(), base, nil)
	require.NoError(n.t, err)
	if n.omitsHashes {
		d.setFormatUpgradePeriod(10_000 * day)
	}
	return d
}

func (d *database) setFormatUpgradePeriod(period time.Duration) {
	synctest.Wait()
	d.tenant.upgrader.Period = period
}

func (n *node) pinState(source *database, pin manifest.Pin) (manifest.Parent, error) {
	if err := source.tenant.Pin(n.ctx, pin); err != nil {
		return manifest.Parent{}, err
	}
	return source.tenant.FindParent(n.ctx, source.getState(pin.Txid).position)
}

func (n *node) forkDatabase(source *database, txid chain.Txid) (*database, error) {
	id, base := chain.NewTenantID(), source.getState(txid)
	parent, err := n.pinState(source, manifest.Pin{Fork: id, Txid: txid, IsShared: n.forkLifetime > 0})
	if err != nil {
		return nil, err
	}
	return n.addDatabase(id, base, &parent)
}

// commitResize commits one transaction after which d has pageCount pages.
func (n *node) commitResize(d *database, pageCount int) {
	state, patches := d.getHead().buildTransaction(n.random, pageCount, n.writesImages)
	truncatedHash := d.getHead().sumHashes(state.position.PageCount+1, math.MaxUint32)
	parts := slices.Collect(slices.Chunk(patches, chain.RecordPatchLimit/testPageSize/2))
	var records []chain.Record
	// The lock keeps a view from missing a transaction that is already published.
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index, part := range parts {
		record := chain.Record{Position: chain.Position{Txid: state.position.Txid, PageCount: state.position.PageCount}, Part: uint32(index), Patches: part}
		if record.HasHashes = !n.omitsHashes; index == len(parts)-1 {
			record.Final, record.Checksum, record.TruncatedHash = true, state.position.Checksum, truncatedHash
		}
		record.Time = n.log.Append(d.id, record)
		records, state.position.Time = append(records, record), record.Time
	}
	d.states, d.records[state.position.Txid] = append(d.states, state), records
}

// commitTransactions commits small transactions that shrink and grow d, and lets one pack publish them.
func (n *node) commitTransactions(d *database, count int) {
	for range count {
		n.commitResize(d, min(max(len(d.getHead().pages)+n.random.IntN(21)/20-n.random.IntN(21)/20, 4), 12))
	}
	advanceClock(time.Second)
}

func advanceClock(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// failRequests makes the requests with method whose key contains substring fail.
func (n *node) failRequests(method, substring string) {
	n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
		if request.Method == method && strings.Contains(request.Key, substring) {
			return errUnavailable
		}
		return apply()
	})
}

func (n *node) listKeys(substring string) []string {
	return slices.DeleteFunc(n.store.Keys(), func(key string) bool { return !strings.Contains(key, substring) })
}

// restorePoint restores from the store alone. A successful restore must equal the model's bytes.
func (n *node) restorePoint(d *database, point chain.Point) (chain.Txid, error) {
	n.t.Helper()
	reader, err := restore.Open(n.t.Context(), n.store, d.id)
	if err != nil {
		return 0, err
	}
	path := filepath.Join(n.directory, "restored")
	result, err := reader.ToFile(n.t.Context(), point, path, restore.Options{})
	if err != nil {
		return 0, err
	}
	content, err := os.ReadFile(path)
	require.NoError(n.t, err)
	require.True(n.t, bytes.Equal(bytes.Join(d.getState(result.Position.Txid).pages, nil), content), "content at %s", point)
	return result.Position.Txid, nil
}

func (n *node) requireExactRange(d *database, from, to chain.Txid) {
	n.t.Helper()
	for txid := from; txid <= to; txid++ {
		restoredTxid, err := n.restorePoint(d, chain.AtTxid(txid))
		require.NoError(n.t, err, "txid %d", txid)
		require.Equal(n.t, txid, restoredTxid)
	}
}

func (n *node) requireExactHistory(d *database) {
	n.t.Helper()
	n.requireExactRange(d, d.getStates()[0].position.Txid, d.getHead().position.Txid)
}
