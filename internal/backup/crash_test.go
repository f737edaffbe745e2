package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/testenv"
)

// BILBERRY_CRASH_SEEDS sets the number of seeds. Each seed runs once for every store request of its workload.
func TestEveryPointStaysExactAfterACrashAtEachStoreRequest(t *testing.T) {
	t.Parallel()
	const shardCount = 8
	for index := range testenv.ReadUint(t, "BILBERRY_CRASH_SEEDS", 1) * shardCount {
		seed, shard := index/shardCount, int64(index%shardCount)
		t.Run(fmt.Sprintf("seed %d shard %d", seed, shard), func(t *testing.T) {
			t.Parallel()
			crashCount := 0
			for !t.Failed() && runCrashScenario(t, seed, 1+shard+int64(crashCount)*shardCount) {
				crashCount++
			}
			t.Logf("crash points: %d", crashCount)
			require.Greater(t, crashCount, 10)
		})
	}
}

// crashInjector delays every request by a seeded time, and kills the node at the request with crashIndex.
type crashInjector struct {
	seed         uint64
	crashIndex   int64
	killNode     func()
	requestCount atomic.Int64
	// delayedWrite is the interrupted request, if it takes effect after the restart.
	delayedWrite atomic.Pointer[func() error]
}

func (c *crashInjector) interceptRequest(_ context.Context, request memstore.Request, apply func() error) error {
	index := c.requestCount.Add(1)
	random := rand.New(rand.NewPCG(c.seed, uint64(index)))
	if index < c.crashIndex {
		time.Sleep(time.Duration(random.IntN(100_000)) * time.Microsecond)
		if request.Method == http.MethodPut && strings.Contains(request.Key, "/snapshots/") && random.IntN(2) == 0 {
			return errUnavailable
		}
		return apply()
	}
	if index == c.crashIndex {
		c.killNode()
		if outcome := random.IntN(3); outcome == 0 {
			_ = apply()
		} else if outcome == 1 && (request.Method == http.MethodPut || request.Method == http.MethodDelete) {
			c.delayedWrite.Store(&apply)
		}
	}
	return errUnavailable
}

func runCrashScenario(t *testing.T, seed uint64, crashIndex int64) (hasCrashed bool) {
	options := Options{GCGrace: 500 * time.Millisecond, CompactionInterval: time.Second, VerifyInterval: 10_000 * day}
	runNode(t, options, func(t *testing.T, n *node) {
		defer func() {
			if t.Failed() {
				t.Logf("crash at request %d", crashIndex)
			}
		}()
		n.random = rand.New(rand.NewPCG(seed, 0))
		d := n.createDatabase()
		injector := &crashInjector{seed: seed, crashIndex: crashIndex, killNode: n.cancel}
		n.store.SetHook(injector.interceptRequest)
		n.runInterleavedJobs(d, func() bool { return injector.requestCount.Load() >= crashIndex })
		hasCrashed = n.ctx.Err() != nil
		publishedTxid := d.tenant.BackupTxid()

		n.restartProcess()
		require.GreaterOrEqual(t, d.tenant.BackupTxid(), publishedTxid)
		if apply := injector.delayedWrite.Load(); apply != nil {
			_ = (*apply)()
		}
		for _, survivor := range n.databases {
			n.requireMatchingChecksums(survivor)
			n.commitTransactions(survivor, 1)
		}
		advanceClock(time.Minute)
		for _, survivor := range n.databases {
			n.requireConvergedBackup(survivor)
		}
	})
	return hasCrashed
}

// runInterleavedJobs starts every kind of request twice, in seeded order, between commits.
func (n *node) runInterleavedJobs(d *database, hasCrashed func() bool) {
	var forking sync.Mutex
	requests := []func() error{
		func() error { return d.tenant.Snapshot(n.ctx) },
		func() error { return d.tenant.StartGeneration(n.ctx, manifest.ReasonRestore) },
		func() error { return d.tenant.Compact(n.ctx) },
		func() error { d.tenant.planner.Request(jobSweepOrphans); return nil },
		func() error { return n.verifyChecksum(d, d.tenant.BackupTxid()) },
		func() error {
			if !forking.TryLock() {
				return nil
			}
			_, err := n.forkDatabase(d, d.tenant.BackupTxid())
			return err
		},
	}
	var running sync.WaitGroup
	for range 2 {
		n.commitResize(d, 3)
		time.Sleep(2 * time.Second)
	}
	for _, index := range n.random.Perm(2 * len(requests)) {
		if hasCrashed() {
			break
		}
		n.commitResize(d, 1+n.random.IntN(6))
		running.Go(func() {
			if err := requests[index%len(requests)](); !hasCrashed() {
				assert.NoError(n.t, err)
			}
		})
		time.Sleep(time.Duration(n.random.IntN(400)) * time.Millisecond)
	}
	running.Wait()
	time.Sleep(2 * time.Second)
}

// verifyChecksum restores txid without an output file and compares the hash of its pages with the model's.
func (n *node) verifyChecksum(d *database, txid chain.Txid) error {
	reader, err := restore.Open(n.ctx, n.store, d.id)
	if err != nil {
		return err
	}
	result, err := reader.Verify(n.ctx, chain.AtTxid(txid), restore.Options{})
	if err == nil {
		assert.Equal(n.t, d.getState(txid).position, result.Position)
	}
	return err
}

func (n *node) requireMatchingChecksums(d *database) {
	for _, state := range d.getStates() {
		require.NoError(n.t, n.verifyChecksum(d, state.position.Txid))
	}
}

// requireConvergedBackup checks the parent links, and that exactly the referenced objects remain after a sweep.
func (n *node) requireConvergedBackup(d *database) {
	d.tenant.planner.Request(jobSweepOrphans)
	advanceClock(2 * time.Second)
	generations, err := d.tenant.ListGenerations(n.ctx)
	require.NoError(n.t, err)
	for index, generation := range generations[1:] {
		require.Equal(n.t, generations[index].ID, generation.Parent.Generation)
	}
	require.Zero(n.t, d.tenant.GetStatus().SnapshotPendingSince)
	require.Equal(n.t, d.getHead().position.Txid, d.getReleasedTxid())
	expectedKeys := n.listKeys(d.id.KeyPrefix() + "manifest.")
	for object, err := range verify.ListObjects(n.ctx, n.store, d.tenant.Manifest()) {
		require.NoError(n.t, err)
		expectedKeys = append(expectedKeys, object.Key)
	}
	require.ElementsMatch(n.t, expectedKeys, n.listKeys(d.id.KeyPrefix()))
	n.requireMatchingChecksums(d)
}
