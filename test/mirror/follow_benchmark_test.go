package mirror_test

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

var (
	followedTenantCount = flag.Int("followed-tenants", 150, "number of tenants in BenchmarkFollowing")
	followedDuration    = flag.Duration("followed-duration", 7*time.Minute, "measured time of BenchmarkFollowing")
)

const commitInterval = 500 * time.Millisecond

// computeRequestDollars has the prices of S3 Standard.
func computeRequestDollars(requests map[string]int64) float64 {
	return 5e-6*float64(requests[objectstore.MethodPut]+requests[objectstore.MethodList]) +
		0.4e-6*float64(requests[objectstore.MethodGet]+requests[objectstore.MethodHead])
}

// commitLog has the acknowledgement time of each txid of one tenant.
type commitLog struct {
	id    chain.TenantID
	mutex sync.Mutex
	times []time.Time
}

// measureLoss returns the age of the oldest acknowledged commit that store lacks.
func (l *commitLog) measureLoss(ctx context.Context, store objectstore.Store) (time.Duration, error) {
	reader, err := restore.Open(ctx, store, l.id)
	if err != nil {
		return 0, err
	}
	head, _, err := reader.Head(ctx)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil || int(head.Txid)+1 >= len(l.times) {
		return 0, err
	}
	return time.Since(l.times[head.Txid+1]), nil
}

// BenchmarkFollowing measures what a mirror costs and lacks, beside three nodes with default settings whose
// tenants commit twice a second. Both stores have the latency of S3. Run it with -benchtime 1x.
func BenchmarkFollowing(b *testing.B) {
	control := emulatortest.Start(b, emulator.ProfileS3, 1)
	f := startFixtureWithTarget(b, devcluster.Options{StoreProfile: emulator.ProfileS3},
		devcluster.StoreInfo{URL: control.URL, Credentials: emulatortest.Credentials})
	logs := make([]*commitLog, *followedTenantCount)
	f.forEachTenant(len(logs), func(name string) error {
		var index int
		_, _ = fmt.Sscanf(name, "tenant-%d", &index)
		id, err := f.tryCreateTenant(name)
		logs[index] = &commitLog{id: id, times: make([]time.Time, 2)}
		return err
	})
	f.mirrorOnce()
	source, target, observer := f.openSource(), f.openTarget(), f.openTarget()
	packs := &packCountingStore{Store: source, readCounts: map[string]int{}}
	running, stopMirror := startFollower(b, packs, target, mirror.Options{})
	// The start of a process compares every tenant once, which is no part of the steady cost.
	f.waitUntil(func() error {
		if status := running.GetStatus(); status.TenantCount < len(logs) || status.LagSeconds < 5 {
			return fmt.Errorf("the process has just started: %+v", status)
		}
		return nil
	})
	computeMirrorDollars := func() float64 {
		return computeRequestDollars(source.Stats().Requests) + computeRequestDollars(target.Stats().Requests)
	}
	startDollars := computeMirrorDollars()
	ctx, cancel := context.WithTimeout(b.Context(), *followedDuration)
	defer cancel()
	before, err := f.Emulator.ReadStats(ctx)
	require.NoError(b, err)
	var writers sync.WaitGroup
	for index, log := range logs {
		writers.Go(func() {
			delay := commitInterval * time.Duration(index) / time.Duration(len(logs))
			for contextutil.Sleep(ctx, delay) {
				if _, err := f.admin.ExecuteSQL(
					b.Context(),
					fmt.Sprintf("tenant-%d", index),
					insertStatement,
				); err != nil {
					b.Error(err)
					return
				}
				log.mutex.Lock()
				log.times, delay = append(log.times, time.Now()), commitInterval
				log.mutex.Unlock()
			}
		})
	}
	var mutex sync.Mutex
	var worstLoss time.Duration
	for contextutil.Sleep(ctx, 700*time.Millisecond) {
		require.NoError(
			b,
			parallel.ForEach(b.Context(), logs, len(logs), func(ctx context.Context, log *commitLog) error {
				loss, err := log.measureLoss(ctx, observer)
				mutex.Lock()
				defer mutex.Unlock()
				worstLoss = max(worstLoss, loss)
				return err
			}),
		)
	}
	writers.Wait()
	stopMirror()
	after, err := f.Emulator.ReadStats(b.Context())
	require.NoError(b, err)

	var clusterDollars, packReadCount float64
	for _, node := range f.Nodes {
		clusterDollars += computeRequestDollars(after.Clients[node.ID].Requests) -
			computeRequestDollars(before.Clients[node.ID].Requests)
	}
	for _, count := range packs.readCounts {
		packReadCount += float64(count)
	}
	sourceStats, targetStats := source.Stats(), target.Stats()
	b.Logf("source: %v; target: %v; %d packs", sourceStats.Requests, targetStats.Requests, len(packs.readCounts))
	b.ReportMetric(worstLoss.Seconds(), "worst-loss-s")
	b.ReportMetric((packReadCount+float64(packs.absentCount))/float64(len(packs.readCounts)), "GETs/pack")
	b.ReportMetric(100*(computeMirrorDollars()-startDollars)/clusterDollars, "%-of-request-dollars")
	b.ReportMetric(float64(sourceStats.BytesReceived)/1e6, "read-MB")
	b.ReportMetric(float64(targetStats.BytesSent)/1e6, "written-MB")
	b.ReportMetric(float64(after.BytesReceived-before.BytesReceived)/1e6, "cluster-written-MB")
}
