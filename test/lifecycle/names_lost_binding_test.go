package lifecycle_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// These tests violate assumption A5: a pending name loses both of its objects while no running node holds it.

// createUnindexedFork returns a fork whose name is pending, and which its owner's stream has not published.
func (f *fixture) createUnindexedFork() adminapi.TenantStatus {
	return f.createElsewhere(func(newName string) adminapi.TenantStatus {
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		f.refuseUploads("streams/", "name-holders/", catalog.GetBoundPrefix(f.id), catalog.WitnessKey(f.id), "/snapshots/")
		return f.forkTenant(newName)
	})
}

// reusePendingName gives the name of created to another tenant while its owner is down, and then starts that owner.
func (f *fixture) reusePendingName(created adminapi.TenantStatus) {
	owner := f.FindMachine(created.Owner)
	releaseOwner := owner.KeepDown()
	runConcurrently(f.Machines, (*cluster.Machine).Kill)
	f.endStoreFaults()
	f.deleteRegister(catalog.NameKey(created.Name))
	require.Empty(f.t, f.createWhenAvailable(f.owner, created.Name))
	successor, err := catalog.ResolveName(f.ctx, f.CloneStore(), created.Name)
	require.NoError(f.t, err)

	releaseOwner()
	f.waitUntilReady(owner)
	time.Sleep(5 * time.Minute) // A refused creation would have expired.
	status, err := f.connect(owner).GetStatus(f.ctx, created.Name)
	require.NoError(f.t, err)
	require.Equal(f.t, successor, status.ID)
}

func TestPendingForkWhoseLostNameIsReusedStaysRestorable(t *testing.T) {
	runWithNodes(t, 6, func(f *fixture) {
		f.createTenant(3)
		fork := f.createUnindexedFork()
		retention := f.readManifestOf(fork.ID).Retention
		f.reusePendingName(fork)

		current := f.readManifestOf(fork.ID)
		var violation error
		if current.IsDeleted() {
			violation = errors.New("the acknowledged fork is deleted")
		}
		knownbug.ExpectFailure(f.t, "v8", "is deleted", violation)
		require.Equal(f.t, retention, current.Retention)
		require.NoError(f.t, f.checkForkBases(adminapi.ForkResult{TenantStatus: fork, Receipt: adminapi.Receipt{Txid: 3}}))
	})
}

func TestPendingForkWithACommitIsNotDeletedWhenItsLostNameIsReused(t *testing.T) {
	runWithNodes(t, 6, func(f *fixture) {
		f.createTenant(3)
		fork := f.createUnindexedFork()
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, fork.Name, "INSERT INTO items VALUES (1)"))
		f.reusePendingName(fork)
		time.Sleep(2 * time.Minute) // A tail is compacted after up to 1.25 times compaction_interval.

		current := f.readManifestOf(fork.ID)
		require.False(f.t, current.IsDeleted())
		require.EqualValues(f.t, 4, current.Compacted.Txid)
	})
}
