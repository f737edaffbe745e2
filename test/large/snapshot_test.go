//go:build linux

package large_test

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	maxJournalMB = 256
	// faultProbability applies to each of uploadFaults.
	faultProbability = 0.01
	waitTimeout      = 30 * time.Minute
	pollInterval     = 20 * time.Millisecond
)

var (
	uploadFaults    = []emulator.Fault{emulator.FaultAbort, emulator.FaultPartial, emulator.FaultFalseSuccess, emulator.FaultTimeout}
	chunkKeyPattern = regexp.MustCompile(`tenants/[0-9a-z-]+/snapshots/[0-9a-z-]+/\d{6}-[0-9a-f]{32}`)
)

func TestSnapshotCompletesThroughFaultsAndKills(t *testing.T) {
	f := startFixture(t, *snapshotGigabytes)
	chunkCount := len(f.listChunkTimes())
	running := f.startLoad(f.large)
	stopWatchingJournal := f.watchJournalSize()

	// Until the first kill, each fault also hits one chunk on every attempt. Until the second, the last chunk fails.
	randomRules, targetedRules := buildFaultRules()
	lastChunkRule := newChunkRule(emulator.FaultAbort, chunkCount-1)
	f.setFaults(append(slices.Concat(targetedRules, randomRules), lastChunkRule))
	startOffset := running.GetElapsed()
	requestErr := make(chan error, 1)
	go func() {
		_, err := f.Nodes[0].SnapshotTenant(t.Context(), f.large.Name)
		requestErr <- err
	}()
	for _, fault := range uploadFaults {
		f.waitUntil(func() bool { return f.readStoreStats().Faults[fault] > 0 })
	}

	uptimes := []interval{{from: startOffset}}
	finishedChunkTimes := map[string]time.Time{}
	for killIndex, nextRules := range [][]emulator.Rule{append(slices.Clone(randomRules), lastChunkRule), randomRules} {
		f.waitUntil(func() bool { return len(f.listFinishedChunks()) >= (killIndex+1)*chunkCount/3 })
		f.checkPeakMemory(f.Cluster.Nodes[0], maxNodeMemoryMB)
		killOffset := running.GetElapsed()
		require.NoError(t, f.Kill())
		f.recordFinishedChunks(finishedChunkTimes)
		f.setFaults(nextRules)
		f.restartOwner()
		uptimes[killIndex].to = killOffset
		uptimes = append(uptimes, interval{from: running.GetElapsed()})
	}
	f.waitForSecondGeneration()
	uptimes[len(uptimes)-1].to = running.GetElapsed()
	f.logRate("snapshot with faults and kills", running.GetElapsed()-startOffset)
	require.Error(t, <-requestErr)
	histories := f.stopLoad(running)

	f.requireUnchangedChunks(finishedChunkTimes, f.listChunkTimes())
	t.Logf("%d of %d chunks were finished before a kill; faults: %v", len(finishedChunkTimes), chunkCount, f.readStoreStats().Faults)
	f.checkPeakMemory(f.Cluster.Nodes[0], maxNodeMemoryMB)
	f.checkLimit("checkpoint journal in MB", float64(stopWatchingJournal())/1e6, maxJournalMB)
	f.checkLoadDuringUptimes(histories, uptimes)
	f.requireExactBackup(histories[0])
}

func newChunkRule(fault emulator.Fault, chunkIndex int) emulator.Rule {
	return emulator.Rule{Fault: fault, Method: objectstore.MethodPut, KeyContains: fmt.Sprintf("/%06d-", chunkIndex)}
}

func buildFaultRules() (random, targeted []emulator.Rule) {
	for index, fault := range uploadFaults {
		random = append(random, emulator.Rule{Fault: fault, Method: objectstore.MethodPut, KeyContains: "/snapshots/", Probability: new(faultProbability)})
		targeted = append(targeted, newChunkRule(fault, index))
	}
	return random, targeted
}

func (f *fixture) setFaults(rules []emulator.Rule) {
	require.NoError(f.t, f.Cluster.Emulator.SetFaults(f.t.Context(), int64(f.large.Seed>>1), rules...))
}

func (f *fixture) readStoreStats() emulator.Stats {
	stats, err := f.Cluster.Emulator.ReadStats(f.t.Context())
	require.NoError(f.t, err)
	return stats
}

func (f *fixture) waitUntil(condition func() bool) {
	f.t.Helper()
	for startTime := time.Now(); !condition(); time.Sleep(pollInterval) {
		require.Less(f.t, time.Since(startTime), waitTimeout)
	}
}

// restartOwner returns once the large tenant answers a query.
func (f *fixture) restartOwner() {
	startTime := time.Now()
	require.NoError(f.t, f.Restart(f.t.Context()))
	readyDuration := time.Since(startTime)
	f.waitUntil(func() bool {
		_, err := f.Nodes[0].ExecuteSQL(f.t.Context(), f.large.Name, "SELECT max(id) FROM events")
		return err == nil
	})
	f.t.Logf("restart: ready after %.1f s, first query after %.1f s", readyDuration.Seconds(), time.Since(startTime).Seconds())
}

// waitForSecondGeneration returns once that generation has its snapshot. A third one would mean that a restart discarded it.
func (f *fixture) waitForSecondGeneration() {
	f.waitUntil(func() bool {
		generations, err := f.Nodes[0].ListGenerations(f.t.Context(), f.large.Name)
		require.NoError(f.t, err)
		require.Len(f.t, generations, 2)
		return generations[1].SnapshotBytes > 0
	})
}

// listChunkTimes returns the modification time of each chunk in the store, by key.
func (f *fixture) listChunkTimes() map[string]time.Time {
	info := f.Cluster.Info.Store
	store, err := objectstore.Open(f.t.Context(), info.URL, objectstore.Options{AccessKeyID: info.AccessKeyID, SecretAccessKey: info.SecretAccessKey})
	require.NoError(f.t, err)
	times := map[string]time.Time{}
	for object, err := range store.List(f.t.Context(), "tenants/", "") {
		require.NoError(f.t, err)
		if chunkKeyPattern.MatchString(object.Key) {
			times[object.Key] = object.LastModified
		}
	}
	return times
}

// listFinishedChunks returns the keys in the owner's snapshot progress file.
func (f *fixture) listFinishedChunks() (keys []string) {
	for _, path := range f.findTenantFiles("*/*.progress") {
		content, err := os.ReadFile(path)
		require.NoError(f.t, err)
		keys = append(keys, chunkKeyPattern.FindAllString(string(content), -1)...)
	}
	return keys
}

func (f *fixture) recordFinishedChunks(finishedTimes map[string]time.Time) {
	storedTimes := f.listChunkTimes()
	f.requireUnchangedChunks(finishedTimes, storedTimes)
	for _, key := range f.listFinishedChunks() {
		require.NotZero(f.t, storedTimes[key], "finished chunk %s is not in the store", key)
		finishedTimes[key] = storedTimes[key]
	}
}

func (f *fixture) requireUnchangedChunks(finishedTimes, storedTimes map[string]time.Time) {
	for key := range finishedTimes {
		require.Equal(f.t, finishedTimes[key], storedTimes[key], "finished chunk %s was sent again", key)
	}
}

// watchJournalSize samples the checkpoint journals. The returned function ends that and returns the largest size in bytes.
func (f *fixture) watchJournalSize() (stopWatching func() int64) {
	ctx, cancel := context.WithCancel(f.t.Context())
	result := make(chan int64, 1)
	go func() {
		var maxSize int64
		for contextutil.Sleep(ctx, pollInterval) {
			for _, path := range f.findTenantFiles("checkpoint.journal") {
				if info, err := os.Stat(path); err == nil {
					maxSize = max(maxSize, info.Size())
				}
			}
		}
		result <- maxSize
	}()
	return func() int64 {
		cancel()
		return <-result
	}
}

func (f *fixture) checkLoadDuringUptimes(histories []measure.History, uptimes []interval) {
	// A commit shortly before a kill may fail, or be published by the next process.
	isUp := func(offset time.Duration) bool {
		return offset >= uptimes[len(uptimes)-1].from ||
			slices.ContainsFunc(uptimes, func(uptime interval) bool {
				return uptime.containsOffset(offset) && uptime.containsOffset(offset+maxLag)
			})
	}
	f.checkLimit("lag of the neighbors in seconds", findMaxLag(histories[1:], isUp), maxLag.Seconds())
	f.checkLimit("lag of the large tenant in seconds", findMaxLag(histories[:1], isUp), maxLag.Seconds())
	f.t.Logf("lag in seconds, kills included: %.2f", findMaxLag(histories, func(time.Duration) bool { return true }))
	for index, uptime := range uptimes {
		f.logLatencies(fmt.Sprintf("in process %d (%.0f s)", index+1, (uptime.to-uptime.from).Seconds()), histories, workload.ClassBusy, uptime)
		// The first half includes the requests that queued during the restart.
		f.logLatencies("in the second half of that", histories, workload.ClassBusy, interval{(uptime.from + uptime.to) / 2, uptime.to})
	}
	var offeredCount, failedCount float64
	for attempt := range histories[0].Attempts.All() {
		if isUp(attempt.Scheduled) {
			if offeredCount++; !attempt.IsAcknowledged() {
				failedCount++
			}
		}
	}
	f.checkLimit(fmt.Sprintf("failed percentage of %.0f transactions", offeredCount), 100*failedCount/max(1, offeredCount), 0.1)
}
