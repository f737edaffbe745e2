package snapshot

import (
	"context"
	"encoding/hex"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/block"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/historytest"
)

var (
	testTenant = chain.TenantID{1}
	testChunk  = confirmedChunk{index: 3, object: chain.ObjectRef{Key: "k", Size: 300, Checksum: chain.Checksum{Lo: 1}}, pageSum: chain.Checksum{Lo: 2}}
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

func requireExactSnapshot(t *testing.T, store objectstore.Store, snapshot manifest.Snapshot, expected historytest.State) {
	t.Helper()
	chunks, err := ListChunks(t.Context(), store, snapshot)
	require.NoError(t, err)
	actual, chunkSize := make([]byte, len(expected.Bytes())), int(snapshot.ChunkPageCount)*expected.PageSize()
	for index, chunk := range chunks {
		data, err := FetchChunk(t.Context(), store, chunk, nil)
		require.NoError(t, err)
		pages := actual[index*chunkSize : min(len(actual), (index+1)*chunkSize)]
		require.NoError(t, DecodeChunk(pages, data, testTenant, uint32(index)*snapshot.ChunkPageCount+1, expected.PageSize()))
	}
	require.Equal(t, chain.HashBytes(expected.Bytes()), chain.HashBytes(actual))
}

func TestSnapshotRoundTripsAtEveryPageSize(t *testing.T) {
	for pageSize := 512; pageSize <= 65536; pageSize *= 2 {
		for _, chunkSize := range []int{0, 2 * pageSize} {
			store, state := memstore.New(), historytest.New(1, pageSize, 21).GetState(0)
			snapshot, err := Upload(t.Context(), store, testTenant, "g", state, Options{ChunkSize: chunkSize})
			require.NoError(t, err)
			require.Equal(t, chunkSize != 0, snapshot.ChunkList != nil)
			requireExactSnapshot(t, store, snapshot, state)
			objects, err := ListObjects(t.Context(), store, snapshot)
			require.NoError(t, err)
			require.Len(t, objects, len(store.Keys()))
		}
	}
}

func TestTenMegabytesCostThreePuts(t *testing.T) {
	store := memstore.New()
	snapshot, err := Upload(t.Context(), store, testTenant, "g", historytest.New(1, 4096, 2560).GetState(0), Options{})
	require.NoError(t, err)
	require.Len(t, snapshot.Chunks, 3)
	require.Equal(t, map[string]int64{"PUT": 3}, store.Stats().Requests)
}

func TestUploadRetriesThroughALongOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, state, outageEnd := memstore.New(), historytest.New(1, 512, 20).GetState(0), time.Now().Add(3*time.Hour)
		store.SetHook(func(_ context.Context, _ memstore.Request, apply func() error) error {
			if time.Now().Before(outageEnd) {
				time.Sleep(10 * time.Second)
				return errors.New("injected")
			}
			return apply()
		})
		snapshot, err := Upload(t.Context(), store, testTenant, "g", state, Options{ChunkSize: 1024})
		require.NoError(t, err)
		requireExactSnapshot(t, store, snapshot, state)
	})
}

// uploadPartly cancels an Upload once confirmedCount chunks are stored.
func uploadPartly(t *testing.T, store *memstore.Store, source chain.PageSource, options Options, confirmedCount int64) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var putCount atomic.Int64
	store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
		if request.Method == objectstore.MethodPut && putCount.Add(1) > confirmedCount {
			cancel()
			return context.Canceled
		}
		return apply()
	})
	defer store.SetHook(nil)
	_, err := Upload(ctx, store, testTenant, "g", source, options)
	require.ErrorIs(t, err, context.Canceled)
}

func TestResumedUploadSendsOnlyAbsentChunks(t *testing.T) {
	store, state := memstore.New(), historytest.New(1, 512, 8).GetState(0)
	options := Options{ChunkSize: 512, Concurrency: 1, ProgressPath: filepath.Join(t.TempDir(), "progress")}
	uploadPartly(t, store, state, options, 3)
	entries, err := os.ReadFile(options.ProgressPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(options.ProgressPath, append(entries, entries[:20]...), 0o600)) // A torn entry.
	uploadPartly(t, store, state, options, 2)
	require.NoError(t, store.Damage(store.Keys()[1], memstore.DamageDelete))

	putCount := store.Stats().Requests["PUT"]
	snapshot, err := Upload(t.Context(), store, testTenant, "g", state, options)
	require.NoError(t, err)
	require.EqualValues(t, 8-5+1, store.Stats().Requests["PUT"]-putCount)
	requireExactSnapshot(t, store, snapshot, state)
}

func TestResumedUploadReplacesACorruptChunkOfTheRightSize(t *testing.T) {
	store, state := memstore.New(), historytest.New(1, 512, 8).GetState(0)
	options := Options{ChunkSize: 512, Concurrency: 1, ProgressPath: filepath.Join(t.TempDir(), "progress")}
	uploadPartly(t, store, state, options, 3)
	require.NoError(t, store.Damage(store.Keys()[1], memstore.DamageFlip))

	snapshot, err := Upload(t.Context(), store, testTenant, "g", state, options)
	require.NoError(t, err)
	requireExactSnapshot(t, store, snapshot, state)
}

func TestProgressOfAnotherStateIsIgnoredAndNoKeyIsReused(t *testing.T) {
	store, state := memstore.New(), historytest.New(1, 512, 8).GetState(0)
	options := Options{ChunkSize: 512, Concurrency: 1, ProgressPath: filepath.Join(t.TempDir(), "progress")}
	uploadPartly(t, store, historytest.New(2, 512, 8).GetState(0), options, 3)
	snapshot, err := Upload(t.Context(), store, testTenant, "g", state, options)
	require.NoError(t, err)
	requireExactSnapshot(t, store, snapshot, state)
	require.Len(t, store.Keys(), 3+8)
}

type mislabelledSource struct {
	historytest.State
	position chain.Position
}

func (s mislabelledSource) Position() chain.Position { return s.position }

func TestSourceWithPagesOfALaterStateIsRejected(t *testing.T) {
	store, history := memstore.New(), historytest.New(1, 512, 8)
	history.Commit(8, 5)
	options := Options{ChunkSize: 512, ProgressPath: filepath.Join(t.TempDir(), "progress")}
	_, err := Upload(t.Context(), store, testTenant, "g", mislabelledSource{history.GetState(1), history.GetState(0).Position()}, options)
	require.ErrorIs(t, err, ErrSourceDamaged)

	snapshot, err := Upload(t.Context(), store, testTenant, "g", history.GetState(0), options)
	require.NoError(t, err)
	requireExactSnapshot(t, store, snapshot, history.GetState(0))
}

func TestProgressGoldenBytes(t *testing.T) {
	require.Equal(t, "42534e500103016bac02000000000000000000000000000000010000000000000000000000000000000298a915bf71b63d37eab72c1637ece656", hex.EncodeToString(encodeProgressEntry(testChunk, chain.Checksum{Lo: 3})))
}

func TestChunkListGoldenBytes(t *testing.T) {
	parsed, err := block.Parse(encodeChunkList(testTenant, 9, []chain.ObjectRef{testChunk.object}))
	require.NoError(t, err)
	payload, err := parsed.AppendPayload(nil)
	require.NoError(t, err)
	require.Equal(t, "01016bac0200000000000000000000000000000001", hex.EncodeToString(payload))
}

func FuzzDecodeProgress(f *testing.F) {
	f.Add(encodeProgressEntry(testChunk, chain.Checksum{}))
	f.Fuzz(func(t *testing.T, data []byte) {
		chunks, validSize := decodeProgress(data, chain.Checksum{})
		again, _ := decodeProgress(data[:validSize], chain.Checksum{})
		require.Equal(t, chunks, again)
	})
}

func FuzzDecodeChunkList(f *testing.F) {
	f.Add(appendObjectRef([]byte{1}, testChunk.object))
	f.Fuzz(func(t *testing.T, raw []byte) {
		if chunks, err := DecodeChunkList(block.Append(nil, block.Header{Kind: block.ChunkList}, raw)); err == nil {
			again, err := DecodeChunkList(encodeChunkList(testTenant, 1, chunks))
			require.NoError(t, err)
			require.Equal(t, chunks, again)
		}
	})
}

func FuzzDecodeChunk(f *testing.F) {
	f.Add(make([]byte, 512), uint64(1))
	f.Fuzz(func(t *testing.T, raw []byte, firstPage uint64) {
		err := DecodeChunk(make([]byte, 512), block.Append(nil, block.Header{Kind: block.Pages, Tenant: testTenant, First: firstPage}, raw), testTenant, 1, 512)
		require.Equal(t, len(raw) == 512 && firstPage == 1, err == nil)
	})
}

func TestListingDescribesASnapshotWithAndWithoutAChunkList(t *testing.T) {
	const pageSize = 65536
	for _, pageCount := range []uint32{1, 100, 1100} {
		store := memstore.New()
		expected, err := Upload(t.Context(), store, testTenant, "g", historytest.New(1, pageSize, int(pageCount)).GetState(0), Options{})
		require.NoError(t, err)
		require.Equal(t, pageCount == 1100, expected.ChunkList != nil)
		var objects []objectstore.ObjectInfo
		for object, err := range store.List(t.Context(), "", "") {
			require.NoError(t, err)
			objects = append(objects, object)
		}
		described, ok, err := Describe(t.Context(), store, objects, pageCount, pageSize)
		require.NoError(t, err)
		require.True(t, ok)
		require.Equal(t, expected, described)
		_, ok, err = Describe(t.Context(), store, objects, 3*pageCount+1000, pageSize)
		require.NoError(t, err)
		require.False(t, ok)
	}
}
