package lifecycle_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// fencingPause makes the replicas seal the owner's epoch, and is too short for a failover.
const fencingPause = 2500 * time.Millisecond

// deleteTenantsBeforeIndex deletes the tenant's objects during a pause of its owner, and the others after it.
func (f *fixture) deleteTenantsBeforeIndex(pause time.Duration) {
	f.createCompactedTenant()
	f.insertRows(1)
	resume := f.owner.Pause()
	time.Sleep(fencingPause)
	f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("tenants/")...)
	time.Sleep(pause - fencingPause)
	resume()
	time.Sleep(5 * time.Second)
	f.emptyBucket()
	time.Sleep(3 * time.Minute)
}

func TestDeletionReachesTheManifestOfAFencedOwnerBeforeItsIndex(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.deleteTenantsBeforeIndex(fencingPause)
		f.requireRebuiltTenant()
	})
}

func TestDeletionReachesTheManifestOfAFailedOverOwnerBeforeItsIndex(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.deleteTenantsBeforeIndex(3 * fencingPause)
		require.True(f.t, f.hasDatabaseFile(f.owner))
		f.requireRebuiltTenant()
	})
}

func TestFormerOwnerLeavesATenantToItsSuccessorWhenADeletionReachesItsAbandonedIndex(t *testing.T) {
	runWithNodes(t, 5, func(f *fixture) {
		f.createCompactedTenant()
		resumeOwner := f.owner.Pause()
		successor := f.waitForFailover(f.owner)
		f.useOtherNode(f.owner, successor)
		f.requireRowCount(f.admin, 1)
		f.insertRows(1)
		time.Sleep(10 * time.Second) // The successor hydrates its copy.
		resumeSuccessor := successor.Pause()
		for _, prefix := range []string{"change-witnesses/", "ownerships/", "tenants/"} {
			f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix(prefix)...)
		}
		time.Sleep(3 * fencingPause)
		resumeOwner()
		time.Sleep(10 * time.Second)
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("streams/"+f.owner.ID+"/")...)
		requireNoManifest := func() {
			time.Sleep(2 * time.Minute)
			_, err := catalog.ReadManifest(f.ctx, f.CloneStore(), f.id)
			f.requireCode(failure.ObjectMissing, err)
		}
		requireNoManifest()
		resumeSuccessor()
		requireNoManifest()
		f.emptyBucket()
		time.Sleep(3 * time.Minute)
		f.requireRebuiltTenant()
	})
}

func TestDeletionReachesATenantAfterItsFencedOwnerHasRewrittenTheIndex(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		resume := f.owner.Pause()
		time.Sleep(fencingPause)
		isTenantKey := func(key string) bool { return strings.HasPrefix(key, "tenants/") }
		f.damageObjects(emulator.DamageDelete, slices.DeleteFunc(f.CloneStore().Keys(), isTenantKey)...)
		resume()
		time.Sleep(30 * time.Second)
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("tenants/")...)
		time.Sleep(time.Minute)
		require.NoError(f.t, f.checkTxids(2))
	})
}

func TestBucketIsEmptiedWhileAFencedOwnerBeginsItsNextEpoch(t *testing.T) {
	for requestIndex := int32(2); requestIndex <= 62; requestIndex += 6 {
		t.Run(fmt.Sprint("request_", requestIndex), func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createCompactedTenant()
				f.insertRows(1)
				resume := f.owner.Pause()
				time.Sleep(fencingPause)
				var requestCount atomic.Int32
				f.hook.Store(new(storeHook(func(machine *cluster.Machine, _, _ string) {
					if machine == f.owner && requestCount.Add(1) == requestIndex {
						f.emptyBucket()
					}
				})))
				resume()
				time.Sleep(2 * time.Minute)
				f.requireRebuiltTenant()
			})
		})
	}
}

func TestFencedOwnerRewritesTheNameOfADeletedTenant(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		resume := f.owner.Pause()
		time.Sleep(fencingPause)
		f.emptyBucket()
		resume()
		time.Sleep(3 * time.Minute)
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.Point{}))
		f.requireRowCount(f.admin, 1)
	})
}

func TestFormerOwnerDoesNotRewriteTheLostManifestOfItsSuccessor(t *testing.T) {
	runWithNodes(t, 5, func(f *fixture) {
		f.createCompactedTenant()
		resume := f.owner.Pause()
		successor := f.waitForFailover(f.owner)
		f.useOtherNode(f.owner, successor)
		f.requireRowCount(f.admin, 1)
		f.insertRows(1)
		defer f.killNode(successor)()
		f.deleteRegister(catalog.ManifestKey(f.id))
		time.Sleep(time.Minute)
		resume()
		time.Sleep(3 * time.Minute)
		_, err := catalog.ReadManifest(f.ctx, f.CloneStore(), f.id)
		f.requireCode(failure.ObjectMissing, err)
	})
}

func TestDeletionReachesTheStreamOfAFencedOwnerLast(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		f.insertRows(1)
		resume := f.owner.Pause()
		time.Sleep(fencingPause)
		isStreamKey := func(key string) bool { return strings.HasPrefix(key, "streams/") }
		f.damageObjects(emulator.DamageDelete, slices.DeleteFunc(f.CloneStore().Keys(), isStreamKey)...)
		resume()
		time.Sleep(5 * time.Second)
		f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("streams/")...)
		time.Sleep(3 * time.Minute)
		f.requireRebuiltTenant()
	})
}

func TestFormerOwnerRewritesAManifestThatWasLostBeforeItsFailover(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createCompactedTenant()
		f.revokeAllTokens()
		f.insertRows(1)
		resume := f.owner.Pause()
		f.deleteRegister(catalog.ManifestKey(f.id))
		time.Sleep(3 * fencingPause)
		resume()
		time.Sleep(time.Minute)
		f.requireRebuiltTenant()
		require.Positive(f.t, f.readManifest().Tokens.Epoch)
		require.NoError(f.t, f.checkEveryTxid())
	})
}
