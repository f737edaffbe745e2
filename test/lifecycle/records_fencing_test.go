package lifecycle_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

type nopObserver struct{}

func (nopObserver) OnManifest(_, _ *manifest.Manifest, _ commit.Origin) {}
func (nopObserver) OnUnresolvedSwap()                                   {}
func (nopObserver) OnManifestLost()                                     {}
func (nopObserver) OnOwnershipLost()                                    {}

// cloneCommitter returns the Committer of the owner's running process. It outlives that process, as a partitioned one would.
func (f *fixture) cloneCommitter() *commit.Committer {
	store, err := f.OpenStore(f.ctx)
	require.NoError(f.t, err)
	current, err := catalog.ReadVerified(f.ctx, store, f.id)
	require.NoError(f.t, err)
	index, err := stream.ReadIndex(f.ctx, store, current.Manifest.Owner.Stream)
	require.NoError(f.t, err)
	listNoRanges := func(chain.TenantID) []clock.UncertainRange { return nil }
	tenant := &resources.Tenant{Node: &resources.Node{Store: store, ListStreamRanges: listNoRanges}, ID: f.id, Name: name}
	return commit.New(tenant, current, index.Epoch, nopObserver{})
}

func TestReplacedProcessCannotRepeatItsHandoffOrDeletion(t *testing.T) {
	for label, call := range map[string]func(*fixture) (any, error){
		"handoff":  func(f *fixture) (any, error) { return f.admin.MoveTenant(f.ctx, name, f.Machines[1].ID) },
		"deletion": func(f *fixture) (any, error) { return f.admin.DeleteTenant(f.ctx, name) },
	} {
		t.Run(label, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(2)
				f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
				replaced := f.cloneCommitter()
				f.refuseUploads(catalog.ManifestKey(f.id))
				waitForCall := startCall(func() (any, error) { return call(f) })
				time.Sleep(5 * time.Second)
				restartNode := f.killNode(f.owner)
				require.Error(f.t, waitForCall())
				f.refuseUploads()
				restartNode()
				f.requireRowCount(f.admin, 2)
				require.Equal(f.t, f.owner.ID, f.waitForStatus().Owner)

				f.requireCode(failure.NotOwner, replaced.Update(f.ctx, func(next *manifest.Manifest) error {
					next.DeletedAt = next.CreatedAt
					return nil
				}))
			})
		})
	}
}

func TestLateWriteOfAReplacedProcessDoesNotOverrideAnAcknowledgedRetention(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		settings := adminapi.TenantSettings{Retention: "2000h"}
		f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, settings))
		replaced := f.cloneCommitter()
		f.killNode(f.owner)()
		f.requireRowCount(f.admin, 2)
		f.requireCode(failure.NotOwner, replaced.CheckHasNoSuccessor(f.ctx))
		f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, settings))

		f.requireCode(failure.NotOwner, replaced.Update(f.ctx, func(next *manifest.Manifest) error {
			next.Retention.Period = time.Hour
			return nil
		}))
	})
}

func TestChangeThatSpansAFenceIsNotAcknowledged(t *testing.T) {
	for label, change := range map[string]func(*fixture) (any, error){
		"revocation": func(f *fixture) (any, error) {
			return f.connect(f.owner).RevokeTokens(f.ctx, name, adminapi.RevokeRequest{All: true})
		},
		"retention": func(f *fixture) (any, error) {
			return f.connect(f.owner).UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "2000h"})
		},
	} {
		t.Run(label, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(2)
				f.refuseUploads(catalog.ManifestKey(f.id))
				hasStarted := make(chan struct{})
				markStarted := sync.OnceFunc(func() { close(hasStarted) })
				f.hook.Store(new(storeHook(func(_ *cluster.Machine, method, key string) {
					if method == "PUT" && strings.HasPrefix(key, catalog.ManifestKey(f.id)) {
						markStarted()
					}
				})))
				waitForChange := startCall(func() (any, error) { return change(f) })
				<-hasStarted
				resume := f.owner.Pause()
				time.Sleep(2700 * time.Millisecond) // Between suspect_timeout and failover_timeout.
				resume()
				time.Sleep(3 * time.Second)
				f.requireRowCount(f.admin, 2)
				f.refuseUploads()
				f.requireCode(failure.OutcomeUnknown, waitForChange())
			})
		})
	}
}

func TestReplacedProcessCannotResumeItsUndeletion(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name)) // The undeletion's first write then follows its detachment.
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		replaced := f.cloneCommitter()
		f.refuseUploads(catalog.ManifestKey(f.id))
		waitForCall := startCall(func() (any, error) { return f.admin.RestoreTenant(f.ctx, name, chain.Point{}) })
		time.Sleep(5 * time.Second)
		restartNode := f.killNode(f.owner)
		require.Error(f.t, waitForCall())
		f.refuseUploads()
		restartNode()
		require.Equal(f.t, f.owner.ID, f.waitForStatus().Owner)

		f.requireCode(failure.NotOwner, replaced.Update(f.ctx, func(next *manifest.Manifest) error {
			next.DeletedAt = 0
			return nil
		}))
	})
}
