package pagestore

import (
	"context"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"bilberry.dev/bilberry/internal/base/chain"
)

// runRandomTransaction mixes writes, small edits, rewrites of equal bytes, holes and truncation.
func (f *fixture) runRandomTransaction(maxPage int) {
	transaction := f.beginWrite()
	defer transaction.Rollback()
	for range f.random.IntN(2 << f.random.IntN(5)) {
		page := 1 + f.random.IntN(min(maxPage, int(transaction.PageCount())+3))
		switch choice := f.random.IntN(12); {
		case choice == 0:
			transaction.truncatePages(f.random.IntN(maxPage + 1))
		case choice < 5 || page > int(transaction.PageCount()):
			require.NoError(f.t, transaction.writeRandomPages(page, page))
		default:
			data := transaction.readPage(page)
			copy(data[f.random.IntN(len(data)):], generateBytes(f.random, 20*f.random.IntN(3)))
			require.NoError(f.t, transaction.writePage(page, data))
		}
	}
	if f.random.IntN(8) > 0 {
		require.NoError(f.t, transaction.commitAndRecord())
	}
}

func TestStoreMatchesModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture(t, func(f *fixture) {
			f.pageSize = 512 << rapid.IntRange(0, 7).Draw(t, "pageSizeShift")
			f.random = rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
			f.limits.overlayBytes = f.pageSize * rapid.IntRange(1, 30).Draw(t, "overlayPages")
			f.limits.checkpointBytes = int64(f.pageSize * rapid.IntRange(1, 60).Draw(t, "checkpointPages"))
			f.limits.spilledCommitCount = 1 << 20
			if rapid.Bool().Draw(t, "isSparse") {
				startSparse(max(16, 144*1024/f.pageSize))(f)
			}
		})
		if rapid.Bool().Draw(t, "manualCheckpoints") {
			f.disableAutomaticCheckpoints()
		}
		maxPage := max(f.initialPageCount, 36*1024/f.pageSize)
		var views []*View
		snapshots := map[string]chain.Txid{}
		snapshotNames := rapid.SampledFrom([]string{"a", "b"})
		t.Repeat(map[string]func(*rapid.T){
			"write": func(t *rapid.T) {
				for range rapid.IntRange(1, 6).Draw(t, "transactionCount") {
					f.runRandomTransaction(maxPage)
				}
			},
			"replace": func(t *rapid.T) {
				content := f.generateDatabase(rapid.IntRange(1, maxPage).Draw(t, "pageCount"))
				copy(content[:len(content)/2], f.history[len(f.history)-1])
				replacement := f.prepareReplacement(content, f.listDifferences(content))
				defer replacement.Close()
				for range rapid.IntRange(0, 3).Draw(t, "concurrentCount") {
					if f.runRandomTransaction(maxPage); f.random.IntN(3) == 0 {
						f.runCheckpoint()
					}
				}
				before, err := replacement.Begin(context.Background())
				require.NoError(t, err)
				after, err := replacement.Commit(context.Background())
				require.NoError(t, err)
				require.Equal(t, before.Txid+1, after.Txid)
				f.history = append(f.history, content)
			},
			"readPages": func(t *rapid.T) {
				for _, view := range views {
					if pageCount := int(view.Position().PageCount); pageCount > 0 {
						page := 1 + f.random.IntN(pageCount)
						require.NoError(t, f.checkPages(context.Background(), view, page, min(3, pageCount-page+1)))
					}
				}
			},
			"checkpoint": func(*rapid.T) { f.runCheckpoint() },
			"openView": func(t *rapid.T) {
				if views = append(views, f.store.BeginRead()); len(views) > 3 {
					index := rapid.IntRange(0, 3).Draw(t, "closedIndex")
					require.NoError(t, views[index].Close())
					views = slices.Delete(views, index, index+1)
				}
			},
			"toggleSnapshotView": func(t *rapid.T) {
				name := snapshotNames.Draw(t, "name")
				txid, err := f.createSnapshotView(name)
				if _, exists := snapshots[name]; exists {
					require.ErrorIs(t, err, fs.ErrExist)
					require.NoError(t, f.store.RemoveSnapshotView(name))
					delete(snapshots, name)
				} else {
					require.NoError(t, err)
					require.EqualValues(t, len(f.history)-1, txid)
					snapshots[name] = txid
				}
			},
			"restart": func(t *rapid.T) {
				switch rapid.IntRange(0, 5).Draw(t, "restartKind") {
				case 4:
					f.losePower()
				case 5:
				default:
					return
				}
				f.restartStore()
				views = nil
			},
			"": func(t *rapid.T) {
				f.checkCurrentState()
				for _, view := range views {
					f.checkView(view)
				}
				require.Equal(t, slices.Sorted(maps.Keys(snapshots)), f.store.SnapshotViewNames())
				for name, txid := range snapshots {
					f.checkSnapshotView(name, txid)
				}
			},
		})
		require.NoError(t, f.store.Verify(context.Background()))
		f.checkLog()
		f.runCheckpoint()
		require.NoError(t, f.store.Hydrate(context.Background(), nil))
		require.Zero(t, f.store.Stats().DirtyBytes)
		require.Equal(t, f.history[len(f.history)-1], f.files.readFile(databasePath))
		f.closeStore()
		require.Zero(t, f.files.openCount)
	})
}

func TestConcurrentViewsNeverMixStates(t *testing.T) {
	stats := runConcurrentViews(t, 3000, func(*fixture) {})
	require.NotZero(t, stats.UndoPages)
	require.NotZero(t, stats.SpilledCommits)
}

func TestConcurrentViewsNeverMixStatesDuringHydration(t *testing.T) {
	for seed := range uint64(40) {
		runConcurrentViews(t, 20, func(f *fixture) {
			startSparse(30)(f)
			f.random = rand.New(rand.NewPCG(seed, 0))
		})
	}
}

func runConcurrentViews(t *testing.T, transactionCount int, configure func(*fixture)) Stats {
	f := newFixture(t, configure, func(f *fixture) {
		f.budget = NewBudget(256 << 10)
		f.limits.overlayBytes, f.limits.checkpointBytes, f.limits.dirtyBytes, f.limits.spilledCommitCount = 12<<10,
			16<<10, 48<<10, 2
	})
	var isDone atomic.Bool
	var readers sync.WaitGroup
	if f.isSparse {
		// Long reads return after the writer has fetched, changed and checkpointed some of their pages.
		f.base.onRead = func(_ context.Context, run pageRun) error {
			time.Sleep(time.Duration(run.count-1) * 100 * time.Microsecond)
			return nil
		}
		readers.Go(func() { assert.NoError(t, f.store.Hydrate(t.Context(), nil)) })
	}
	// checkUntil reads view until checkpoints have passed it by distance transactions.
	checkUntil := func(view *View, distance chain.Txid) {
		defer view.Close()
		for isOpen := true; isOpen; {
			isOpen = !isDone.Load() && distance > 0 && f.store.CheckpointedTxid() < view.Position().Txid+distance
			database, err := readDatabase(view)
			if !assert.NoError(t, err) || !assert.Equal(t, view.Position().Checksum, computeChecksum(database, f.pageSize)) {
				isDone.Store(true)
			}
		}
	}
	for _, distance := range []chain.Txid{0, 0, 1, 40} {
		readers.Go(func() {
			for !isDone.Load() {
				checkUntil(f.store.BeginRead(), distance)
			}
		})
	}
	readers.Go(func() {
		for !isDone.Load() {
			view, err := f.store.CreateSnapshotView(t.Context(), "snapshot")
			if !assert.NoError(t, err) {
				return
			}
			checkUntil(view, 20)
			assert.NoError(t, f.store.RemoveSnapshotView("snapshot"))
		}
	})
	defer readers.Wait()
	defer isDone.Store(true)
	for range transactionCount {
		f.runRandomTransaction(30)
	}
	f.checkLog()
	return f.store.Stats()
}
