package lifecycle_test

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func (f *fixture) requireEmptyNode(machine *cluster.Machine) {
	f.t.Helper()
	tenants, err := f.admin.ListTenants(f.ctx, true)
	require.NoError(f.t, err)
	for _, tenant := range tenants {
		require.NotEqual(f.t, machine.ID, tenant.Owner, tenant.Name)
	}
	require.Empty(f.t, machine.ListFiles("tenants/"))
	require.Empty(f.t, machine.ListFiles("retired/"))
}

func TestDrainWaitsForAForkInFlight(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		var target *cluster.Machine
		var waitForDrain func() error
		// A fork binds its name on the node that it is placed on.
		f.runAfterPut("names/copy/index.0", func(machine *cluster.Machine) {
			target = machine
			waitForDrain = startCall(func() (adminapi.DrainResult, error) { return f.admin.DrainNode(f.ctx, machine.ID) })
			time.Sleep(5 * time.Second)
		})
		f.requireSuccess(f.admin.ForkTenant(f.ctx, name, "copy", chain.Point{}))
		require.NoError(f.t, waitForDrain())
		f.requireEmptyNode(target)
	})
}

func TestImportThatIsUploadingDoesNotLandOnADrainedNode(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		var file bytes.Buffer
		f.requireSuccess(f.admin.ExportTenant(f.ctx, name, &file))
		body, upload := io.Pipe()
		size := int64(file.Len())
		waitForImport := startCall(func() (adminapi.TenantStatus, error) {
			return f.admin.ImportTenant(f.ctx, "imported", body, size)
		})
		f.requireSuccess(upload.Write(file.Next(file.Len() - 1)))
		time.Sleep(time.Second)
		var target *cluster.Machine
		for _, machine := range f.Machines {
			if len(machine.ListFiles("tmp/")) > 0 {
				target = machine
			}
		}
		require.NotNil(f.t, target)

		f.requireSuccess(f.admin.DrainNode(f.ctx, target.ID))
		f.requireSuccess(upload.Write(file.Bytes()))
		require.NoError(f.t, upload.Close())
		require.ErrorContains(f.t, waitForImport(), "draining")
		f.requireEmptyNode(target)
	})
}

func TestDrainWaitsForAHandoffToTheNode(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		target := f.Machines[1]
		f.refuseUploads("/manifest")
		waitForMove := startCall(func() (adminapi.TenantStatus, error) { return f.admin.MoveTenant(f.ctx, name, target.ID) })
		time.Sleep(2 * time.Second)
		waitForDrain := startCall(func() (adminapi.DrainResult, error) { return f.admin.DrainNode(f.ctx, target.ID) })
		time.Sleep(time.Second)
		f.refuseUploads()
		require.NoError(f.t, waitForMove())
		require.NoError(f.t, waitForDrain())
		f.requireEmptyNode(target)
		f.requireRowCount(f.admin, 3)
	})
}

func TestDrainReassignsTheTenantsOfAnAbandonedStream(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		abandoned := f.readManifest().Owner.Stream
		f.refuseUploads("/manifest")
		restartNode := f.killNode(f.owner)
		f.owner.Disk.Erase() // The node has nothing of the tenant, so it does not load it.
		time.Sleep(2 * config.Default().FailoverTimeout)
		restartNode()
		require.Equal(f.t, abandoned, f.readManifest().Owner.Stream)

		waitForDrain := startCall(func() (adminapi.DrainResult, error) {
			result, err := f.admin.DrainNode(f.ctx, f.owner.ID)
			assert.NotEqual(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node)
			return result, err
		})
		time.Sleep(5 * time.Second)
		f.refuseUploads()
		require.NoError(f.t, waitForDrain())
		f.requireEmptyNode(f.owner)
		f.requireRowCount(f.admin, 3)
	})
}

// A deleted tenant moves without files, so only the stream's index ties it to its owner while its manifest is missing.
func TestDrainMovesATenantWhoseManifestWasMissingAtStartup(t *testing.T) {
	settings := config.Default()
	settings.GCGrace = 10 * time.Second
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID))
		original := f.readManifest()
		owner := f.FindMachine(original.Owner.Stream.Node)
		require.False(f.t, f.hasDatabaseFile(owner))
		f.killNode(f.owner)()

		f.deleteRegister(catalog.ManifestKey(f.id))
		// The second restart finds the tenant only if the first one kept it in the index.
		for range 2 {
			f.killNode(owner)()
			time.Sleep(3 * time.Minute)
		}
		f.putBackManifest(owner, original)

		f.requireSuccess(f.admin.DrainNode(f.ctx, owner.ID))
		require.NotEqual(f.t, owner.ID, f.readManifest().Owner.Stream.Node)
	})
}

// Placement has probed the target before its drain, and then waits for the probe of a paused node.
func TestDrainedNodeRefusesADelayedClaim(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		abandoned := f.readManifest().Owner.Stream
		recoverers := make(chan *cluster.Machine, 1)
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			if method != "PUT" || !strings.HasSuffix(key, pack.IndexKey(abandoned)+".1") {
				return
			}
			index, err := stream.ReadAbandonedIndex(f.ctx, f.CloneStore(), abandoned)
			if err == nil && index.State == pack.StateAbandoned && len(recoverers) == 0 {
				recoverers <- machine
			}
		})))
		restartNode := f.killNode(f.owner)
		recoverer := <-recoverers
		f.hook.Store(new(storeHook(func(*cluster.Machine, string, string) {})))
		others := slices.DeleteFunc(slices.Clone(f.Machines[1:]), func(m *cluster.Machine) bool { return m == recoverer })
		// Placement samples nodes in this order, so the paused node is in its first sample.
		hashNode := func(m *cluster.Machine) uint64 { return xxh3.HashStringSeed(m.ID, xxh3.Hash(f.id[:])) }
		if hashNode(others[0]) > hashNode(others[1]) {
			slices.Reverse(others)
		}
		resume := others[0].Pause()
		time.Sleep(400 * time.Millisecond)
		var drainWaits []func() error
		for _, target := range []*cluster.Machine{recoverer, others[1]} {
			drainWaits = append(drainWaits, startCall(func() (adminapi.DrainResult, error) {
				return f.connect(target).DrainNode(f.ctx, target.ID)
			}))
		}
		for _, waitForDrain := range drainWaits {
			require.NoError(f.t, waitForDrain())
		}
		time.Sleep(3 * time.Second)
		require.Equal(f.t, abandoned, f.readManifest().Owner.Stream)

		resume()
		require.Equal(f.t, others[0].ID, f.waitForFailover(f.owner).ID)
		restartNode()
		f.requireRowCount(f.admin, 3)
	})
}

func TestDrainMovesADetachedTenantWhoseManifestWasMissingAtStartup(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.refuseUploads("/manifest")
		waitForDeletion := startCall(func() (adminapi.DeleteResult, error) { return f.admin.DeleteTenant(f.ctx, name) })
		time.Sleep(2 * time.Second)
		restartNode := f.killNode(f.owner)
		require.Error(f.t, waitForDeletion())
		f.owner.Disk.Erase()
		f.refuseUploads()
		original := f.readManifest()
		f.deleteRegister(catalog.ManifestKey(f.id))
		restartNode()
		time.Sleep(3 * time.Minute) // The stream's index drops the tenants that have left.
		f.killNode(f.owner)()
		f.putBackManifest(f.owner, original)

		f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID))
		require.NotEqual(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node)
	})
}

// putBackManifest keeps owner from the store meanwhile. It would heal the second copy from the first,
// and the creation would then report a conflict although it took effect.
func (f *fixture) putBackManifest(owner *cluster.Machine, original *manifest.Manifest) {
	store, err := f.OpenStore(f.ctx)
	require.NoError(f.t, err)
	defer owner.BlockStore()()
	time.Sleep(time.Second) // Its requests in flight end.
	f.requireSuccess(catalog.CreateManifest(f.ctx, store, original))
}

// drainWithTimeout returns the error of the context if the drain does not end.
func (f *fixture) drainWithTimeout(machine *cluster.Machine) error {
	ctx, cancel := context.WithTimeout(f.ctx, 5*time.Minute)
	defer cancel()
	_, err := f.admin.DrainNode(ctx, machine.ID)
	return err
}

func TestFailedClaimOfADamagedTenantBlocksNoDrain(t *testing.T) {
	for _, node := range []string{"node-2", "node-3", "node-4"} { // Any of them may have tried the claim.
		t.Run(node, func(t *testing.T) {
			runWithNodes(t, 4, func(f *fixture) {
				f.createTenant(3)
				f.damageOnlySnapshot()
				restartNode := f.killNode(f.owner)
				time.Sleep(time.Minute)
				require.Equal(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node)
				require.NoError(f.t, f.drainWithTimeout(f.FindMachine(node)))
				restartNode()
				f.requireRowCount(f.admin, 3)
				f.requireEmptyNode(f.FindMachine(node))
			})
		})
	}
}

func TestDrainRefusesTheFilesOfATenantThatCannotBeClaimed(t *testing.T) {
	runWithStandby(t, func(f *fixture, standby *cluster.Machine, _ string) {
		// The standby's files end before a segment that is then lost.
		restartStandby := f.killNode(standby)
		time.Sleep(30 * time.Second) // Another node replaces it as a log replica.
		f.commit("INSERT INTO items VALUES (1)")
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		f.damageObjects(emulator.DamageDelete, f.listKeys(manifest.KindSegment)...)
		restartOwner := f.killNode(f.owner)
		restartStandby()
		time.Sleep(time.Minute)
		require.Equal(f.t, f.owner.ID, f.readManifest().Owner.Stream.Node)
		require.True(f.t, f.hasDatabaseFile(standby))

		err := f.drainWithTimeout(standby)
		f.requireCode(failure.Conflict, err)
		require.ErrorContains(f.t, err, "accept-loss "+f.owner.ID)
		require.True(f.t, f.hasDatabaseFile(standby))
		restartOwner()
		f.waitForStatus()
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		require.NoError(f.t, f.drainWithTimeout(standby))
	})
}

func TestDrainNamesTheSilentOwnerThatItsCopyWaitsFor(t *testing.T) {
	runWithStandby(t, func(f *fixture, standby *cluster.Machine, _ string) {
		f.refuseUploads("streams/" + f.owner.ID + "/") // No failover can end.
		restartNode := f.killNode(f.owner)
		err := f.drainWithTimeout(standby)
		f.requireCode(failure.Unavailable, err)
		require.ErrorContains(f.t, err, "its owner, node "+f.owner.ID)
		require.NotEmpty(f.t, standby.ListFiles("retired/"))
		f.refuseUploads()
		restartNode()
		f.waitForStatus()
		require.NoError(f.t, f.drainWithTimeout(standby))
		f.requireEmptyNode(standby)
	})
}

func TestLongDrainWaitsForTheDeletionsThatItMeets(t *testing.T) {
	runScenario(t, func(f *fixture) {
		names := f.createTenants(20, f.owner) // More than the drain moves at once.
		resumeMoves := make(chan struct{})
		f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
			switch {
			case !strings.Contains(key, "/manifest"):
			case machine != f.owner:
				<-resumeMoves
			case method == "PUT":
				time.Sleep(time.Second)
			}
		})))
		wait := startCall(func() (any, error) { return nil, f.drainWithTimeout(f.owner) })
		time.Sleep(11 * time.Second)
		time.AfterFunc(time.Millisecond, func() { close(resumeMoves) })
		time.Sleep(1500 * time.Millisecond)
		errs := make([]error, len(names))
		runConcurrently(names, func(tenant string) {
			_, errs[slices.Index(names, tenant)] = f.connect(f.owner).DeleteTenant(f.ctx, tenant)
		})
		require.Contains(f.t, errs, nil)
		require.NoError(f.t, wait())
		f.requireEmptyNode(f.owner)
	})
}
