package stream_test

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// faultyClock has the ranges and the checks that a test sets.
type faultyClock struct {
	timerecord.Clock
	ranges      atomic.Pointer[[]clock.UncertainRange]
	isUnchecked atomic.Bool
	// maxLag is how far the last answer of the store allows the clock to be behind, in nanoseconds.
	maxLag atomic.Int64
}

func (c *faultyClock) BoundTrueTime() chain.Time { return c.Now().Add(time.Duration(c.maxLag.Load())) }

func (c *faultyClock) ListUncertainRanges() []clock.UncertainRange {
	return append([]clock.UncertainRange(nil), *c.ranges.Load()...)
}

func (c *faultyClock) IsCheckedSince(time.Time) bool { return !c.isUnchecked.Load() }

// timedFixture has a writer and a sealer with separate recorders, and stands in for the manifests.
type timedFixture struct {
	*fixture
	clock *faultyClock
	gate  *formatgate.Gate

	mutex sync.Mutex
	// manifests is nil while they cannot be written.
	manifests pack.TenantRanges
}

func runWithRecorder(t *testing.T, format int, test func(*timedFixture)) {
	runWithWriter(t, func(base *fixture) {
		f := &timedFixture{fixture: base, clock: &faultyClock{Clock: clock.NewBounded(nil)}, gate: new(formatgate.Gate)}
		f.gate.OpenFor(format)
		f.clock.ranges.Store(new([]clock.UncertainRange))
		writer, sealer := timerecord.NewRecorder(f.store, f.clock), timerecord.NewRecorder(f.store, clock.NewBounded(nil))
		writer.Node, writer.FormatGate, sealer.FormatGate = streamID.Node, f.gate, f.gate
		f.options.TimeRecorder, f.options.ForwardRanges = writer, f.addToManifest
		f.restartWriter()
		require.NoError(f, f.writer.PublishPack(f.Context()))
		f.sealOptions.TimeRecorder = sealer
		test(f)
	})
}

func (f *timedFixture) addToManifest(_ context.Context, tenant chain.TenantID, ranges []clock.UncertainRange) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.manifests == nil {
		return errInjected
	}
	f.manifests = f.manifests.Merge(pack.TenantRanges{tenant: ranges})
	return nil
}

// waitForManifests makes the manifests writable, and returns their ranges after the longest delay of a retry.
func (f *timedFixture) waitForManifests() pack.TenantRanges {
	f.mutex.Lock()
	f.manifests = pack.TenantRanges{}.Merge(f.manifests)
	f.mutex.Unlock()
	advanceTime(2 * time.Minute)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.manifests
}

// startFault gives the writer's clock a range that holds every commit so far and those of the next minute.
func (f *timedFixture) startFault(offset time.Duration) []clock.UncertainRange {
	ranges := []clock.UncertainRange{{First: 1, Last: chain.Now().Add(time.Minute), Offset: offset}}
	f.clock.ranges.Store(&ranges)
	return ranges
}

func (f *timedFixture) commitObserved(tenant *tenantModel) {
	f.options.TimeRecorder.ObserveCommit(tenant.id, chain.Now(), chain.Now())
	f.commit(tenant)
}

func TestRangeStaysInTheStreamUntilTheManifestHasIt(t *testing.T) {
	runWithRecorder(t, formatgate.RecordFormat, func(f *timedFixture) {
		tenant, idle := f.attachTenant(), f.attachTenant()
		expected := f.startFault(time.Minute)
		f.failPuts("/index")
		f.commitObserved(tenant)
		require.NoError(f, f.writer.WaitPublished(f.Context(), tenant.id, 1))
		require.Equal(f, expected, f.readTail(tenant).UncertainTimes, "in the pack")
		require.Empty(f, f.readTail(idle).UncertainTimes)

		f.store.SetHook(nil)
		f.writer.SetCompacted(tenant.id, 1)
		advanceTime(3 * gcGrace)
		f.restartWriter()
		require.Equal(f, expected, f.readTail(tenant).UncertainTimes, "in the index")

		require.Equal(f, pack.TenantRanges{tenant.id: expected}, f.waitForManifests())
		require.Empty(f, f.readTail(tenant).UncertainTimes)
		require.Empty(f, f.listKeys("time-"))
	})
}

func TestLaterPackRepeatsTheRangesOfALostOne(t *testing.T) {
	for label, hasCommit := range map[string]bool{"without events": false, "with a commit": true} {
		t.Run(label, func(t *testing.T) {
			runWithRecorder(t, formatgate.RecordFormat, func(f *timedFixture) {
				tenant := f.attachTenant()
				f.commitObserved(tenant)
				advanceTime(idleIndexPeriod)
				f.failPuts("/index")
				expected, lostKey := f.startFault(time.Minute), f.getPackKey(f.writer.Index().Mark+1)
				if hasCommit {
					f.commitObserved(tenant)
				}
				for range 2 {
					require.NoError(f, f.writer.PublishPack(f.Context()))
				}
				require.NoError(f, f.store.Delete(f.Context(), lostKey))
				tail := f.readTail(tenant)
				require.Equal(f, hasCommit, tail.Damage != nil)
				require.Equal(f, expected, tail.UncertainTimes)
			})
		})
	}
}

func TestRangeOfATenantThatHasLeftReachesItsManifest(t *testing.T) {
	for label, isAbandoned := range map[string]bool{"from the writer": false, "from an abandoned stream": true} {
		t.Run(label, func(t *testing.T) {
			runWithRecorder(t, formatgate.RecordFormat, func(f *timedFixture) {
				tenant := f.attachTenant()
				f.attachTenant()
				f.commitObserved(tenant)
				f.writer.log.Detach(tenant.id, 1, tenant.head)
				f.waitUntilIdle()
				f.writer.SetCompacted(tenant.id, 1)
				advanceTime(gcGrace)
				require.False(f, f.readTail(tenant).Found)
				expected := pack.TenantRanges{tenant.id: f.startFault(time.Minute)}
				advanceTime(2 * heartbeatInterval)
				if isAbandoned {
					f.writer.stop()
					f.sealEpoch()
					require.NoError(f, stream.Abandon(f.Context(), f.store, streamID, f.writer.Epoch()))
					require.ErrorContains(f, stream.ForwardAbandonedRanges(f.Context(), f.store, streamID, f.addToManifest), errInjected.Error())
					require.Empty(f, f.waitForManifests())
					require.NoError(f, stream.ForwardAbandonedRanges(f.Context(), f.store, streamID, f.addToManifest))
				}
				require.Equal(f, expected, f.waitForManifests())
				require.Empty(f, f.readTail(tenant).UncertainTimes)
			})
		})
	}
}

func TestFormat4GivesUncheckedCommitsARangeUntilTheStoreChecksThem(t *testing.T) {
	const maxLag = 1500 * time.Millisecond
	for label, uncheckedDuration := range map[string]time.Duration{"slow store": time.Minute, "one slow answer": 300 * time.Millisecond} {
		t.Run(label, func(t *testing.T) {
			runWithRecorder(t, formatgate.RecordFormat-1, func(f *timedFixture) {
				tenant := f.attachTenant()
				f.waitUntilIdle()
				f.clock.isUnchecked.Store(true)
				f.clock.maxLag.Store(int64(maxLag))
				time.AfterFunc(uncheckedDuration, func() { f.clock.isUnchecked.Store(false) })
				f.commitObserved(tenant)
				require.NoError(f, f.writer.WaitPublished(f.Context(), tenant.id, 1))
				isInPause := func(r clock.UncertainRange) bool {
					return r.First <= tenant.head.Time && tenant.head.Time <= r.Last && r.Offset == maxLag && r.Affects(tenant.head.Time+1)
				}
				ranges, err := timerecord.ReadRanges(f.Context(), f.store, tenant.id)
				require.NoError(f, err)
				if uncheckedDuration < clock.Resolution {
					require.Empty(f, f.listKeys("time-"))
				} else {
					require.True(f, slices.ContainsFunc(ranges, isInPause), "%v", ranges)
				}

				advanceTime(2 * time.Minute)
				ranges, err = timerecord.ReadRanges(f.Context(), f.store, tenant.id)
				require.NoError(f, err)
				require.False(f, slices.ContainsFunc(ranges, isInPause), "%v", ranges)
			})
		})
	}
}

func TestFormat4StoresRangesInTimeRecordsBeforeTheirPack(t *testing.T) {
	runWithRecorder(t, formatgate.RecordFormat-1, func(f *timedFixture) {
		tenant := f.attachTenant()
		f.waitUntilIdle()
		expected := f.startFault(-time.Minute)
		f.failPuts("time-records/")
		f.commitObserved(tenant)
		advanceTime(10 * time.Second)
		require.Zero(f, f.readTail(tenant).Head.Txid)

		f.store.SetHook(nil)
		require.NoError(f, f.writer.WaitPublished(f.Context(), tenant.id, 1))
		for _, id := range []chain.TenantID{tenant.id, timerecord.GetNodeRecordID(streamID.Node)} {
			recorded, err := timerecord.ReadRanges(f.Context(), f.store, id)
			require.NoError(f, err)
			require.Equal(f, expected, recorded)
		}
		require.NoError(f, f.writer.FlushIndex(f.Context()))
		require.False(f, f.readTail(tenant).HasTimes, "format 4 reads the stream")

		f.gate.Open()
		require.NoError(f, f.writer.PublishPack(f.Context()))
		tail := f.readTail(tenant)
		require.Equal(f, expected, tail.UncertainTimes)
		require.Equal(f, expected, tail.WriterTimes)
	})
}

func TestSealOfAFormat4LogTakesTheRangesOfALaggingTenantFromTheNodeRecord(t *testing.T) {
	for _, sealFormat := range []int{formatgate.RecordFormat - 1, formatgate.RecordFormat} {
		runWithRecorder(t, formatgate.RecordFormat-1, func(f *timedFixture) {
			tenant := f.attachTenant()
			f.failPuts("/segments/")
			f.commitBulk(tenant)
			advanceTime(idleIndexPeriod)
			f.writer.stop()
			f.store.SetHook(nil)
			expected := []clock.UncertainRange{{First: 1, Last: chain.Now(), Offset: -time.Minute}}
			require.NoError(f, timerecord.AddRanges(f.Context(), f.store, timerecord.GetNodeRecordID(streamID.Node), expected))
			f.gate.OpenFor(sealFormat)
			f.sealEpoch()
			recorded, err := timerecord.ReadRanges(f.Context(), f.store, tenant.id)
			require.NoError(f, err)
			tail := f.checkComplete(tenant)
			require.Equal(f, sealFormat == formatgate.RecordFormat, tail.HasTimes)
			require.Equal(f, expected, append(recorded, tail.UncertainTimes...))
		})
	}
}

func TestSealBoundsOnlyTheCommitsThatNoClockHasChecked(t *testing.T) {
	const downtime = time.Minute
	type evidence = timerecord.ClockEvidence
	for label, testCase := range map[string]struct {
		isPublished, isAnswerSlow, isPackLost bool
		getEvidence                           func(commitTime chain.Time) evidence
		isUncertain                           bool
	}{
		"published":                     {isPublished: true},
		"published in a lost pack":      {isPublished: true, isPackLost: true},
		"lost after a slow answer":      {isPublished: true, isPackLost: true, isAnswerSlow: true, isUncertain: true},
		"published after a slow answer": {isPublished: true, isAnswerSlow: true, isUncertain: true},
		"unpublished":                   {isUncertain: true},
		"a member checked it":           {getEvidence: func(at chain.Time) evidence { return evidence{CheckedTime: at} }},
		"a member checked up to it":     {getEvidence: func(at chain.Time) evidence { return evidence{CheckedTime: at - 1} }, isUncertain: true},
		"the owner survives":            {getEvidence: func(chain.Time) evidence { return evidence{CheckedTime: math.MaxInt64} }},
		"every member survives":         {getEvidence: func(at chain.Time) evidence { return evidence{MembersSince: at} }},
		"a member has started after it": {getEvidence: func(at chain.Time) evidence { return evidence{MembersSince: at + 1} }, isUncertain: true},
	} {
		t.Run(label, func(t *testing.T) {
			runWithRecorder(t, formatgate.RecordFormat, func(f *timedFixture) {
				tenant, idle := f.attachTenant(), f.attachTenant()
				f.commit(idle)
				key := f.getPackKey(f.waitUntilIdle() + 1)
				f.failPuts("/index")
				f.clock.isUnchecked.Store(testCase.isAnswerSlow)
				if !testCase.isPublished {
					f.failPuts("/packs/")
				}
				f.commit(tenant)
				advanceTime(2 * heartbeatInterval)
				f.writer.stop()
				f.store.SetHook(nil)
				if testCase.isPackLost {
					require.NoError(f, f.store.Delete(f.Context(), key))
				}
				advanceTime(downtime)
				if testCase.getEvidence != nil {
					f.sealOptions.ClockEvidence = testCase.getEvidence(tenant.head.Time)
				}
				f.sealEpoch()
				require.Empty(f, f.readTail(idle).UncertainTimes)
				ranges := f.readTail(tenant).UncertainTimes
				if !testCase.isUncertain {
					require.Empty(f, ranges)
					return
				}
				commit := clock.UncertainRange{First: tenant.head.Time, Last: tenant.head.Time, Offset: downtime, Until: chain.Now()}
				require.True(f, commit.IsCoveredBy(ranges), "%+v", ranges)
				require.False(f, ranges[0].Affects(chain.Now()), "a timestamp after the seal")
			})
		})
	}
}
