package cluster_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func (f *fixture) countSnapshotUploads() int64 {
	stats, err := f.Emulator.ReadStats(f.t.Context())
	require.NoError(f.t, err)
	return stats.Kinds["snapshot"].Requests["PUT"]
}

func TestKilledNodesLoseNoWriteAndUploadNoSnapshot(t *testing.T) {
	f := startFixture(t, 3, nil)
	f.importEmptyTenant("imported") // A creation uploads no snapshot.
	load := f.startLoad(append(f.createTenants(3), "imported"))
	uploadCount := f.countSnapshotUploads()
	require.Positive(t, uploadCount)
	for _, node := range f.Nodes {
		require.NoError(t, node.Restart(t.Context()))
		load.waitForWrites()
	}
	for _, node := range f.Nodes {
		require.NoError(t, node.Kill())
	}
	require.NoError(t, devcluster.StartAll(t.Context(), f.Nodes))
	load.finish()
	require.Equal(t, uploadCount, f.countSnapshotUploads())
}

func TestLostMachineLosesNoUnpublishedWrite(t *testing.T) {
	f := startFixture(t, 4, fastFailover)
	names := f.createTenants(4)
	load := f.startLoad(names)
	owner, _ := f.findOwner(names[0])
	require.NoError(t, f.Emulator.SetFaults(t.Context(), 1, emulator.Rule{Fault: emulator.FaultUnavailable, Client: owner.ID}))
	load.waitForWrites()
	require.NoError(t, owner.Kill())
	require.NoError(t, owner.EraseDisk())
	load.waitForWrites()
	require.NotEqual(t, owner.ID, f.waitForStatus(names[0]).Owner)

	require.NoError(t, f.Emulator.ClearFaults(t.Context()))
	require.NoError(t, owner.Restart(t.Context()))
	_, err := f.admin.MoveTenant(t.Context(), names[0], owner.ID)
	require.NoError(t, err)
	load.finish()
}

func TestOwnerPausedPastFailoverAnswersNothingStale(t *testing.T) {
	f := startFixture(t, 3, fastFailover)
	names := f.createTenants(3)
	load := f.startLoad(names)
	owner, _ := f.findOwner(names[0])
	require.NoError(t, owner.Pause())
	require.NotEqual(t, owner.ID, f.waitForStatus(names[0]).Owner)
	written := f.execute(names[0], "CREATE TABLE after_failover(value)")
	require.NoError(t, owner.Resume())

	f.useNode(owner)
	var staleResults []any
	f.waitUntil(func() error {
		result, err := f.admin.ExecuteSQL(t.Context(), names[0], "SELECT count(*) FROM items")
		if err == nil && result.Txid < written.Txid {
			staleResults = append(staleResults, result)
		}
		return err
	})
	require.Empty(t, staleResults)
	load.finish()
}

func TestNodeReturnsOnAnOldOrEmptyDisk(t *testing.T) {
	f := startFixture(t, 3, nil)
	names := f.createTenants(3)
	load := f.startLoad(names)
	owner, _ := f.findOwner(names[0])
	oldDisk := filepath.Join(t.TempDir(), "disk")
	for _, changeDisk := range []func() error{
		func() error { return owner.CopyDisk(oldDisk) },
		func() error { return owner.RestoreDisk(oldDisk) },
		owner.EraseDisk,
		func() error { return owner.RestoreDisk(oldDisk) },
	} {
		require.NoError(t, owner.Kill())
		require.NoError(t, changeDisk())
		require.NoError(t, owner.Restart(t.Context()))
		load.waitForWrites()
		_, err := f.admin.CompactTenant(t.Context(), names[0])
		require.NoError(t, err)
	}
	load.finish()
	require.Equal(t, owner.ID, f.waitForStatus(names[0]).Owner)
}

func (f *fixture) fillAndExport(names []string) map[string]exportedState {
	states := map[string]exportedState{}
	for _, name := range names {
		states[name] = f.insertRow(name, 10_000)
	}
	return states
}

func (f *fixture) requireLiveStates(states map[string]exportedState) {
	for name, expected := range states {
		f.waitForStatus(name)
		require.Equal(f.t, expected, f.export(name))
	}
}

func TestStoppedClusterIsRebuiltFromTheStoreAlone(t *testing.T) {
	f := startFixture(t, 3, map[string]string{"pack_interval": "10s"})
	states := f.fillAndExport(f.createTenants(3))
	for _, node := range f.Nodes {
		require.NoError(t, node.Stop())
		require.NoError(t, node.EraseDisk())
	}
	require.NoError(t, devcluster.StartAll(t.Context(), f.Nodes))
	f.requireLiveStates(states)
}

func TestLossOfEveryDiskNeedsTheOperatorsConsent(t *testing.T) {
	f := startFixture(t, 3, nil)
	names := f.createTenants(3)
	states := f.fillAndExport(names)
	for _, name := range names {
		f.syncTenant(name)
	}
	_, err := f.admin.AcceptLoss(t.Context(), f.Nodes[1].ID, adminapi.AcceptLossRequest{Confirm: f.Nodes[1].ID})
	requireCode(t, failure.Conflict, err)
	for _, step := range []func(*devcluster.Process) error{
		(*devcluster.Process).Kill, (*devcluster.Process).EraseDisk, (*devcluster.Process).Start,
	} {
		for _, node := range f.Nodes {
			require.NoError(t, step(node))
		}
	}
	f.waitUntil(func() error {
		_, err := f.admin.AcceptLoss(t.Context(), f.Nodes[1].ID, adminapi.AcceptLossRequest{DryRun: true})
		return err
	})
	_, err = f.admin.GetStatus(t.Context(), names[0])
	requireCode(t, failure.Unavailable, err)
	f.waitUntil(func() error {
		health, err := f.admin.GetHealth(t.Context())
		if problems := strings.Join(health.Problems, "; "); err == nil && !strings.Contains(problems, "bilberry node accept-loss node-") {
			return fmt.Errorf("problems are %q, expected the accept-loss command", problems)
		}
		return err
	})

	var atRisk []string
	for _, node := range f.Nodes {
		result, err := f.admin.AcceptLoss(t.Context(), node.ID, adminapi.AcceptLossRequest{Confirm: node.ID})
		require.NoError(t, err)
		for _, tenant := range result.Tenants {
			require.Equal(t, states[tenant.Name].Txid, tenant.BackupTxid)
			atRisk = append(atRisk, tenant.Name)
		}
	}
	require.ElementsMatch(t, names, atRisk)
	for name, state := range states {
		f.waitForRenumberedState(name, state)
		f.requireExactRestore(name, state)
	}
}

func TestTenantsAtRiskIncludeThoseThatOnlyPacksName(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.refuseUploads("streams/node-1/1/index")
	f.createTenant("shop")
	f.waitUntil(func() error {
		_, err := f.admin.ResolvePoint(t.Context(), "shop", chain.AtTxid(1))
		return err
	})
	commitTime := f.export("shop").Timestamp
	require.NoError(t, errors.Join(f.Nodes[0].Kill(), f.Nodes[0].EraseDisk(), f.Emulator.ClearFaults(t.Context()), f.Nodes[0].Start()))

	var result adminapi.AcceptLossResult
	f.waitUntil(func() (err error) {
		result, err = f.admin.AcceptLoss(t.Context(), f.Nodes[0].ID, adminapi.AcceptLossRequest{DryRun: true})
		return err
	})
	require.Len(t, result.Tenants, 1)
	require.Equal(t, chain.Txid(1), result.Tenants[0].BackupTxid)
	require.False(t, result.SafeUntil.Before(commitTime))
}

func TestMoveAndDrainUnderLoad(t *testing.T) {
	f := startFixture(t, 3, nil)
	names := f.createTenants(6)
	load := f.startLoad(names)
	for round := range 7 {
		target := f.Nodes[round%3].ID
		status, err := f.admin.MoveTenant(t.Context(), names[0], target)
		require.NoError(t, err)
		require.Equal(t, target, status.Owner)
		load.waitForWrites()
	}
	drained := f.Nodes[0].ID
	result, err := f.admin.DrainNode(t.Context(), drained)
	require.NoError(t, err)
	require.Positive(t, result.MovedCount)
	f.createTenant("late")
	for _, name := range append(names, "late") {
		require.NotEqual(t, drained, f.waitForStatus(name).Owner)
	}
	load.finish()
}
