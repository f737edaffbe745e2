package stream_test

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/log/stream/streamtest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

const (
	packInterval   = 250 * time.Millisecond
	gcGrace        = 10 * time.Minute
	smallPatchSize = 240
	// An idle writer cuts a pack every heartbeatInterval, and writes the index every idleIndexPeriod.
	heartbeatInterval = 5 * time.Second
	idleIndexPeriod   = 20 * heartbeatInterval
	// bulkPartCount parts exceed what a tenant may put into a pack.
	bulkPartCount     = 20
	partSize          = 2 << 10
	tenantInlineBytes = 16 * partSize
)

var (
	streamID    = chain.StreamID{Node: "node", Number: 1}
	replicas    = []string{"a", "b"}
	errInjected = errors.New("injected fault")
	randomBytes = make([]byte, 16<<20)
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	_, _ = rand.NewChaCha8([32]byte{}).Read(randomBytes)
	stream.SetTenantInlineBytes(tenantInlineBytes)
	os.Exit(m.Run())
}

// tenantModel holds what a test committed for one tenant.
type tenantModel struct {
	id             chain.TenantID
	ownershipEpoch uint64
	head           chain.Position
	transactions   map[chain.Txid][]chain.Record
	openParts      []chain.Record
	// observedTxid and observedClosedTime are the highest values that the stream has stated.
	observedTxid       chain.Txid
	observedClosedTime chain.Time
}

// runningWriter is the writer of one epoch.
type runningWriter struct {
	*stream.Writer
	log    *streamtest.Log
	cancel context.CancelFunc
	done   chan struct{}
	err    error
}

func (w *runningWriter) waitForExit() error {
	<-w.done
	return w.err
}

func (w *runningWriter) stop() {
	w.cancel()
	<-w.done
}

type fixture struct {
	*testing.T
	store *memstore.Store
	// writerStore is store, or a wrapper that the next writer uses.
	writerStore objectstore.Store
	options     stream.Options
	sealOptions stream.SealOptions
	writer      *runningWriter
	random      *rand.Rand
}

type faultFreeKey struct{}

// runWithWriter runs test in a synctest bubble with the writer of a new stream.
func runWithWriter(t *testing.T, test func(*fixture)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, store: memstore.New(), options: stream.Options{GCGrace: gcGrace}, random: rand.New(rand.NewPCG(1, 1))}
		f.writerStore = f.store
		f.openEpoch()
		test(f)
	})
}

// setHook applies hook to every request except those of the fixture's checks.
func (f *fixture) setHook(hook memstore.Hook) {
	f.store.SetHook(func(ctx context.Context, request memstore.Request, apply func() error) error {
		if ctx.Value(faultFreeKey{}) != nil {
			return apply()
		}
		return hook(ctx, request, apply)
	})
}

// failPuts fails every PUT whose key contains substring.
func (f *fixture) failPuts(substring string) {
	f.setHook(func(_ context.Context, request memstore.Request, apply func() error) error {
		if request.Method == http.MethodPut && strings.Contains(request.Key, substring) {
			return errInjected
		}
		return apply()
	})
}

type writerKey struct{}

// partitionWriter fails every request of the current writer until the next SetHook.
func (f *fixture) partitionWriter() {
	partitioned := f.writer.Writer
	f.setHook(func(ctx context.Context, _ memstore.Request, apply func() error) error {
		if ctx.Value(writerKey{}) == partitioned {
			return errInjected
		}
		return apply()
	})
}

func (f *fixture) getFaultFreeContext() context.Context {
	return context.WithValue(f.Context(), faultFreeKey{}, true)
}

func (f *fixture) openEpoch() {
	previous, _ := stream.ReadIndex(f.getFaultFreeContext(), f.store, streamID)
	writer, err := stream.OpenEpoch(f.Context(), f.writerStore, streamID, previous.Epoch+1, replicas)
	require.NoError(f, err)
	ctx, cancel := context.WithCancel(context.WithValue(f.Context(), writerKey{}, writer))
	running := &runningWriter{Writer: writer, log: streamtest.NewLog(writer.Index().ClosedTime), cancel: cancel, done: make(chan struct{})}
	options := f.options
	go func() {
		defer close(running.done)
		running.err = writer.Run(ctx, running.log, options)
	}()
	f.Cleanup(running.stop)
	f.writer = running
}

func (f *fixture) recoverEpoch(writer *runningWriter, end uint64) error {
	recovery, err := stream.BeginRecovery(f.Context(), f.store, streamID, writer.Epoch())
	if err != nil {
		return err
	}
	options := f.sealOptions
	options.Recovery = recovery
	return stream.Seal(f.Context(), f.store, streamID, writer.Epoch(), end, writer.log.ReadEntries, options)
}

func (f *fixture) sealEpoch() {
	require.NoError(f, f.recoverEpoch(f.writer, f.writer.log.End()))
}

func (f *fixture) restartWriter() {
	f.writer.stop()
	f.sealEpoch()
	f.openEpoch()
}

func (f *fixture) attachTenant() *tenantModel {
	tenant := &tenantModel{id: chain.NewTenantID(), ownershipEpoch: 1, transactions: map[chain.Txid][]chain.Record{}}
	f.writer.log.Attach(tenant.id, tenant.ownershipEpoch, tenant.head)
	return tenant
}

func (f *fixture) appendPart(tenant *tenantModel, patchSize int, isFinal bool) {
	part, offset := uint32(len(tenant.openParts)), f.random.IntN(len(randomBytes)-patchSize)
	record := chain.Record{
		Position: chain.Position{Txid: tenant.head.Txid + 1, PageCount: 1 << 20}, Part: part, Final: isFinal,
		Patches: []chain.PagePatch{{Page: part + 1, Data: randomBytes[offset : offset+patchSize]}},
	}
	if isFinal {
		record.Checksum = chain.Checksum{Lo: f.random.Uint64()}
	}
	record.Time = f.writer.log.Append(tenant.id, record)
	if tenant.openParts = append(tenant.openParts, record); isFinal {
		tenant.transactions[record.Txid], tenant.openParts, tenant.head = tenant.openParts, nil, record.Position
		require.Greater(f, record.Time, tenant.observedClosedTime, "commit at or before a stated closed time")
	}
}

func (f *fixture) appendParts(tenant *tenantModel, partCount int) {
	for range partCount {
		f.appendPart(tenant, partSize, false)
	}
}

func (f *fixture) commit(tenant *tenantModel) { f.appendPart(tenant, smallPatchSize, true) }

// commitPacks commits one transaction into each of the next packCount packs.
func (f *fixture) commitPacks(tenant *tenantModel, packCount int) {
	for range packCount {
		f.commit(tenant)
		advanceTime(packInterval)
	}
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// waitUntilIdle lets the writer index all packs and returns its mark.
func (f *fixture) waitUntilIdle() uint64 {
	advanceTime(10 * time.Second)
	return f.writer.Index().Mark
}

func (f *fixture) getPackKey(sequence uint64) string {
	return pack.ID{Epoch: f.writer.Epoch(), Sequence: sequence}.Key(streamID)
}

func (f *fixture) putObject(key, content string) {
	_, err := f.store.Put(f.getFaultFreeContext(), key, []byte(content), objectstore.PutOptions{IfAbsent: true})
	require.NoError(f, err)
}

func (f *fixture) listKeys(substring string) []string {
	return slices.DeleteFunc(f.store.Keys(), func(key string) bool { return !strings.Contains(key, substring) })
}

// listPacks returns the keys of all packs and seals, except empty packs that are too recent to be collected.
func (f *fixture) listPacks() []string {
	grace := f.options.GCGrace
	cutoff := chain.Now().Add(-grace - min(grace, time.Minute) - idleIndexPeriod)
	return slices.DeleteFunc(f.listKeys("/packs/"), func(key string) bool {
		object, err := f.store.Get(f.getFaultFreeContext(), key)
		require.NoError(f, err)
		directory, err := pack.Decode(object.Data)
		return err == nil && len(directory.Events) == 0 && directory.SealedIndex == nil && directory.ClosedTime > cutoff
	})
}

func (f *fixture) readTail(tenant *tenantModel) stream.Tail {
	tail, err := stream.ReadTail(f.getFaultFreeContext(), f.store, streamID, tenant.id, tenant.ownershipEpoch)
	require.NoError(f, err)
	return tail
}

func (f *fixture) readPiece(tenant chain.TenantID, piece stream.Piece) chain.Records {
	if piece.Segment != nil {
		return segmentstore.ReadRecords(f.getFaultFreeContext(), f.store, tenant, *piece.Segment)
	}
	data := make([]byte, piece.Length)
	require.NoError(f, f.store.ReadRange(f.getFaultFreeContext(), piece.Key, piece.Offset, data))
	return segment.DecodeInline(tenant, data)
}

// checkPieces compares every record of tail with what was committed.
func (f *fixture) checkPieces(tenant *tenantModel, tail stream.Tail) {
	nextTxid := tail.Head.Txid + 1
	for _, piece := range slices.Backward(tail.Pieces) {
		require.Equal(f, nextTxid, piece.LastTxid+1)
		txid, part := piece.FirstTxid, 0
		for record, err := range f.readPiece(tenant.id, piece) {
			require.NoError(f, err)
			require.Equal(f, tenant.transactions[txid][part], record)
			if part++; record.Final {
				require.Equal(f, txid == piece.LastTxid, record.Time == piece.LastTime)
				txid, part = txid+1, 0
			}
		}
		require.Equal(f, nextTxid, txid)
		require.Zero(f, part)
		nextTxid = piece.FirstTxid
	}
}

func (f *fixture) observePosition(tenant *tenantModel, head chain.Position, closedTime chain.Time) {
	if parts, ok := tenant.transactions[head.Txid+1]; ok {
		require.Greater(f, parts[len(parts)-1].Time, closedTime, "closed time covers the unpublished txid %d", head.Txid+1)
	}
	tenant.observedTxid, tenant.observedClosedTime = max(tenant.observedTxid, head.Txid), max(tenant.observedClosedTime, closedTime)
}

// checkTail checks that the stored tail is exact, and not behind anything that was published.
func (f *fixture) checkTail(tenant *tenantModel) stream.Tail {
	head, closedTime, _ := f.writer.Published(tenant.id)
	f.observePosition(tenant, head, closedTime)
	tail := f.readTail(tenant)
	require.NoError(f, tail.Damage)
	require.GreaterOrEqual(f, tail.Head.Txid, tenant.observedTxid)
	require.GreaterOrEqual(f, tail.ClosedTime, tenant.observedClosedTime)
	f.observePosition(tenant, tail.Head, tail.ClosedTime)
	f.checkPieces(tenant, tail)
	return tail
}

// checkComplete is checkTail for a tail that must hold every commit.
func (f *fixture) checkComplete(tenant *tenantModel) stream.Tail {
	tail := f.checkTail(tenant)
	require.Equal(f, tenant.head, tail.Head)
	require.GreaterOrEqual(f, tail.ClosedTime, tenant.head.Time)
	return tail
}

// measureLag returns the age of the tenant's oldest unpublished commit.
func (f *fixture) measureLag(tenant *tenantModel) time.Duration {
	head, _, _ := f.writer.Published(tenant.id)
	if parts, ok := tenant.transactions[head.Txid+1]; ok {
		return time.Since(parts[len(parts)-1].Time.AsTime())
	}
	return 0
}

func sleepContext(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
