package stream_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/log/stream/streamtest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// requestQueue is a store's front end that serves one request at a time, cancelled ones included.
// It drops a request that finds maxQueueLength others, as a full accept queue does.
type requestQueue struct {
	mutex sync.Mutex
	// waitingCount requests are queued, and serviceTime applies to those that start from now on.
	waitingCount int
	server       contextutil.Mutex
	serviceTime  atomic.Int64
	requestCount atomic.Int64
}

const maxQueueLength = 4096

func (q *requestQueue) addWaiting(delta int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waitingCount+delta > maxQueueLength {
		return false
	}
	q.waitingCount += delta
	return true
}

type queuedTransport struct {
	queue *requestQueue
	next  http.RoundTripper
}

func (t queuedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	served := make(chan struct{})
	if t.queue.requestCount.Add(1); t.queue.addWaiting(1) {
		go func() {
			t.queue.server.Lock()
			defer t.queue.server.Unlock()
			time.Sleep(time.Duration(t.queue.serviceTime.Load()))
			t.queue.addWaiting(-1)
			close(served)
		}()
	}
	select {
	case <-served:
		return t.next.RoundTrip(request)
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

// writerFleet is writers with a store client and one tenant each, on the emulator's S3 profile.
type writerFleet struct {
	server *emulator.InProcessServer
	queue  requestQueue

	mutex sync.Mutex
	// publications has the commit and publication time of each published commit.
	publications [][2]time.Time
}

// runWriterFleet runs scenario while each writer commits once per commitInterval, and then waits for every commit.
func runWriterFleet(t *testing.T, writerCount int, commitInterval time.Duration, scenario func(*writerFleet)) *writerFleet {
	server, err := emulator.NewInProcess(emulator.InProcessOptions{Seed: 1})
	require.NoError(t, err)
	fleet := &writerFleet{server: server}
	var writers, commits sync.WaitGroup
	running, stopWriters := context.WithTimeout(t.Context(), 5*time.Minute)
	committing, stopCommits := context.WithCancel(running)
	for index := range writerCount {
		id, tenant := chain.StreamID{Node: fmt.Sprintf("node-%d", index), Number: 1}, chain.NewTenantID()
		store, err := objectstore.Open(running, emulator.FormatStoreURL("bucket", server.Endpoint()), objectstore.Options{
			SkipChecksumCheck: true,
			AccessKeyID:       "any", SecretAccessKey: "any", Transport: queuedTransport{&fleet.queue, server.NewTransport(id.Node)},
		})
		require.NoError(t, err)
		writer, err := stream.OpenEpoch(running, store, id, 1, replicas)
		require.NoError(t, err)
		log := streamtest.NewLog(0)
		log.Attach(tenant, 1, chain.Position{})
		writers.Go(func() { _ = writer.Run(running, log, stream.Options{}) })
		commits.Go(func() {
			for txid := chain.Txid(1); contextutil.Sleep(committing, commitInterval); txid++ {
				commitTime := time.Now()
				log.Append(tenant, chain.Record{Position: chain.Position{Txid: txid, PageCount: 1}, Final: true})
				commits.Go(func() {
					_ = writer.WaitPublished(running, tenant, txid) // A commit that stays unpublished has a large lag.
					fleet.mutex.Lock()
					defer fleet.mutex.Unlock()
					fleet.publications = append(fleet.publications, [2]time.Time{commitTime, time.Now()})
				})
			}
		})
	}
	scenario(fleet)
	stopCommits()
	commits.Wait()
	stopWriters()
	writers.Wait()
	server.Close()
	time.Sleep(10 * time.Minute) // The queue drains, and idle connections end.
	return fleet
}

// findLastLagTime returns the last time at which a commit had been unpublished for more than limit.
func (f *writerFleet) findLastLagTime(limit time.Duration) (last time.Time) {
	for _, times := range f.publications {
		if times[1].Sub(times[0]) > limit && times[1].After(last) {
			last = times[1]
		}
	}
	return last
}

func TestFleetRecoversFromTenTimesTheCapacityOfTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var overloadEnd time.Time
		fleet := runWriterFleet(t, 50, 800*time.Millisecond, func(fleet *writerFleet) {
			startCount := fleet.queue.requestCount.Load()
			time.Sleep(10 * time.Second)
			requestInterval := 10 * time.Second / time.Duration(fleet.queue.requestCount.Load()-startCount)
			fleet.queue.serviceTime.Store(int64(10 * requestInterval))
			startCount = fleet.queue.requestCount.Load()
			time.Sleep(time.Minute)
			t.Logf("one request per %s before the overload, %d during it", requestInterval, fleet.queue.requestCount.Load()-startCount)
			fleet.queue.serviceTime.Store(int64(requestInterval / 3))
			overloadEnd = time.Now()
			time.Sleep(45 * time.Second)
		})
		recoveryTime := fleet.findLastLagTime(2 * time.Second).Sub(overloadEnd)
		t.Logf("lag was under 2 s after %s", recoveryTime)
		assert.Less(t, recoveryTime, 30*time.Second)
	})
}

func TestWritersResumeSoonAfterAnOutage(t *testing.T) {
	for _, fault := range []emulator.Fault{emulator.FaultUnavailable, emulator.FaultTimeout} {
		t.Run(string(fault), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var outageEnd time.Time
				fleet := runWriterFleet(t, 10, 100*time.Millisecond, func(fleet *writerFleet) {
					require.NoError(t, fleet.server.SetFaults(1, emulator.Rule{Fault: fault}))
					startCount := fleet.queue.requestCount.Load()
					time.Sleep(time.Minute)
					requestCount := fleet.queue.requestCount.Load() - startCount
					t.Logf("%d requests during the outage", requestCount)
					assert.Less(t, int(requestCount), 10*400, "each client may send a burst and five requests a second")
					require.NoError(t, fleet.server.SetFaults(1))
					outageEnd = time.Now()
					time.Sleep(5 * time.Second)
				})
				recoveryTime := fleet.findLastLagTime(time.Second).Sub(outageEnd)
				t.Logf("lag was under 1 s after %s", recoveryTime)
				assert.Less(t, recoveryTime, 1500*time.Millisecond)
			})
		})
	}
}

func TestHedgesBoundTheLagOnAHealthyStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := runWriterFleet(t, 10, 110*time.Millisecond, func(*writerFleet) { time.Sleep(2 * time.Minute) })
		var lags []time.Duration
		for _, times := range fleet.publications {
			lags = append(lags, times[1].Sub(times[0]))
		}
		slices.Sort(lags)
		t.Logf("lag p50 %s, p99 %s, maximum %s", lags[len(lags)/2], lags[len(lags)*99/100], lags[len(lags)-1])
		assert.Less(t, lags[len(lags)-1], 600*time.Millisecond)
	})
}
