package lifecycle_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/network"
)

// pauseOwner stops the clocks of the owner alone. It returns once every other node has the true time.
func (l *timeline) pauseOwner(duration time.Duration) {
	l.pauseMachines(duration)
	others := slices.DeleteFunc(slices.Clone(l.Machines), func(machine *cluster.Machine) bool { return machine == l.owner })
	for _, machine := range others {
		machine.SetClockOffset(l.skipped)
	}
	for _, machine := range slices.Concat(others, others) {
		_, err := l.connect(machine).ResolvePoint(l.ctx, "absent", chain.Point{}) // The lookup reads the store's clock.
		l.requireCode(failure.TenantNotFound, err)
	}
}

func TestCommitOfAPausedOwnerStaysUncertainAfterACrashBeforeTheStoreAnswers(t *testing.T) {
	for label, idleDuration := range map[string]time.Duration{"before a heartbeat": 0, "after a heartbeat": time.Second} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, 3, func(l *timeline) {
				l.commitRows(2)
				unblock := l.owner.BlockStore()
				l.pauseOwner(20 * time.Second)
				time.Sleep(idleDuration)
				l.requireSuccess(l.connect(l.owner).ExecuteSQL(l.ctx, name, "DELETE FROM items"))
				l.restartAllNodes(func() {
					unblock()
					l.setClockErrors(0, 0)
				})
				l.commitRows(2)
				require.False(l.t, l.checkSample(l.samples[2]), "a timestamp in the pause")
				require.Equal(l.t, 1, l.countInexactSamples())
			})
		})
	}
}

func TestPauseDuringAnOutageIsUncertainAsSoonAsItsCommitsArePublished(t *testing.T) {
	for label, delay := range map[string]time.Duration{"same pack": 500 * time.Millisecond, "later pack": 4 * time.Second} {
		t.Run(label, func(t *testing.T) {
			runTimeline(t, 3, func(l *timeline) {
				l.commitRows(1)
				l.delayStoreResponses(20 * time.Millisecond)
				unblock := l.owner.BlockStore()
				l.pauseMachines(20 * time.Second)
				l.commitWithoutSync()
				point := chain.AtTime(chain.Now().Add(delay / 2))
				time.Sleep(delay)
				l.commitWithoutSync()
				time.AfterFunc(time.Second, unblock)
				_, err := l.admin.ResolvePoint(l.ctx, name, point)
				l.requireCode(failure.TimestampUncertain, err)
			})
		})
	}
}

func TestPacksOfAnOutageCloseNoTimeOfAPauseBeforeItsRange(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		l.commitRows(1)
		unblock := l.owner.BlockStore()
		l.pauseMachines(20 * time.Second)
		l.commitWithoutSync()
		point := chain.AtTime(chain.Now().Add(sampleDistance))
		time.Sleep(2 * sampleDistance)
		l.commitWithoutSync()
		time.Sleep(time.Second)
		// Every state of the store from here on either refuses the point as uncertain or does not have it yet.
		l.hook.Store(new(storeHook(func(_ *cluster.Machine, method, _ string) {
			if method == "PUT" {
				_, err := l.restorePoint(point)
				assert.Contains(l.t, []failure.Code{failure.NotBackedUp, failure.TimestampUncertain}, failure.CodeOf(err), err)
			}
		})))
		unblock()
		time.Sleep(10 * time.Second)
		l.hook.Store(nil)
		_, err := l.restorePoint(point)
		l.requireCode(failure.TimestampUncertain, err)
	})
}

func TestFirstPackAfterAPauseHasItsRange(t *testing.T) {
	runTimeline(t, 3, func(l *timeline) {
		l.commitRows(1)
		rangeCounts := make(chan int, 1)
		l.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			if machine != l.owner || method != "PUT" || !strings.Contains(key, "/packs/") || len(rangeCounts) > 0 {
				return
			}
			if stored, err := l.restorePoint(chain.Point{}); err == nil && stored.Position.Txid > l.samples[0].txid {
				owner := l.readManifest().Owner
				tail, _ := stream.ReadTail(l.ctx, l.CloneStore(), owner.Stream, l.id, owner.Epoch)
				rangeCounts <- len(tail.UncertainTimes)
			}
		})))
		l.pauseMachines(20 * time.Second)
		l.commitWithoutSync()
		time.Sleep(10 * time.Second)
		l.hook.Store(nil)
		require.Len(l.t, rangeCounts, 1, "the commit is published")
		require.NotZero(l.t, <-rangeCounts, "the ranges when the store first had the commit")
	})
}

func TestUnacknowledgedCommitOfAPausedOwnerPrecedesNoEarlierTimestamp(t *testing.T) {
	for lastSQL, earlier := range map[string][]client.Statement{
		"DELETE FROM items": {{SQL: "SELECT 1"}},
		"COMMIT":            {{SQL: "BEGIN"}, {SQL: "DELETE FROM items"}},
	} {
		t.Run(lastSQL, func(t *testing.T) {
			runTimeline(t, 3, func(l *timeline) {
				l.commitRows(2)
				stream := l.connect(l.owner).OpenStream(name)
				l.requireSuccess(stream.ExecuteBatch(l.ctx, earlier))
				links := slices.DeleteFunc(l.ListLinks(l.owner), func(link network.Link) bool { return link.From == "client" || link.To == "client" })
				l.pauseMachines(20 * time.Second)
				unblockStore, unblockPeers := l.owner.BlockStore(), l.Network.Block(links...)
				wait := startCall(func() ([]client.Result, error) { return stream.ExecuteBatch(l.ctx, []client.Statement{{SQL: lastSQL}}) })
				time.Sleep(500 * time.Millisecond)
				l.restartAllNodes(func() {
					unblockStore()
					unblockPeers()
					l.setClockErrors(0, 0)
				})
				require.Error(l.t, wait(), "the commit is not acknowledged")
				l.commitRows(2)
				require.NoError(l.t, l.findWrongAnswer(l.samples[2]))
			})
		})
	}
}

func TestQueryTimeoutExcludesTheReadingOfAReplicaClock(t *testing.T) {
	settings := config.Default()
	settings.QueryTimeout = time.Second
	runWithOptions(t, cluster.Options{Settings: settings, NodeCount: 3}, func(f *fixture) {
		f.createTenant(1)
		stream := f.connect(f.owner).OpenStream(name)
		links := slices.DeleteFunc(f.ListLinks(f.owner), func(link network.Link) bool { return link.From == "client" || link.To == "client" })
		for _, statements := range [][]client.Statement{{{SQL: "BEGIN"}, {SQL: "DELETE FROM items"}}, {{SQL: "COMMIT"}}} {
			time.AfterFunc(1500*time.Millisecond, f.Network.Block(links...))
			f.requireSuccess(stream.ExecuteBatch(f.ctx, statements))
		}
	})
}

func TestReadingOfTheStoreClockKeepsTheLagUnderTwoSeconds(t *testing.T) {
	for label, injectFault := range map[string]func(*timeline){
		"slow store": func(l *timeline) { l.delayStoreResponses(200 * time.Millisecond) },
		"refused reading": func(l *timeline) {
			require.NoError(l.t, l.Store.SetFaults(1, emulator.Rule{Fault: emulator.FaultUnavailable, KeyContains: "/clock"}))
		},
		"every other reading hangs": func(l *timeline) {
			var readingCount atomic.Int64
			l.hook.Store(new(storeHook(func(_ *cluster.Machine, _, key string) {
				if strings.HasSuffix(key, "/clock") && readingCount.Add(1)%2 == 1 {
					time.Sleep(10 * time.Second)
				}
			})))
		},
	} {
		for suffix, refusesPresigned := range map[string]bool{" with deadlines": false, " without deadlines": true} {
			t.Run(label+suffix, func(t *testing.T) {
				runTimeline(t, 3, func(l *timeline) {
					if refusesPresigned {
						l.Store.RefusePresignedRequests()
					}
					injectFault(l)
					for range 10 {
						l.commitWithoutSync()
						time.Sleep(2 * time.Second) // simulated time
						status := l.waitForStatus()
						require.Equal(l.t, status.CommitTxid, status.BackupTxid)
						time.Sleep(10 * time.Second)
					}
				})
			})
		}
	}
}
