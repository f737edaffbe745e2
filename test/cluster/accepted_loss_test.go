package cluster_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func (f *fixture) acceptLoss(node *devcluster.Process) {
	f.waitUntil(func() error {
		_, err := f.admin.AcceptLoss(f.t.Context(), node.ID, adminapi.AcceptLossRequest{Confirm: node.ID})
		return err
	})
}

// loseLog restarts the only node without its log, with a working store, and accepts the loss.
func (f *fixture) loseLog(keepsDatabases bool) {
	node := f.Nodes[0]
	require.NoError(f.t, node.Kill())
	if keepsDatabases {
		require.NoError(f.t, os.RemoveAll(filepath.Join(node.DataDir, "log")))
	} else {
		require.NoError(f.t, node.EraseDisk())
	}
	require.NoError(f.t, errors.Join(f.Emulator.ClearFaults(f.t.Context()), node.Start()))
	f.acceptLoss(node)
}

func (f *fixture) requireLostPoint(name string, lost exportedState) {
	f.t.Helper()
	for _, point := range [][]string{{"--txid", fmt.Sprint(lost.Txid)}, {"--timestamp", lost.Timestamp.Format(time.RFC3339Nano)}} {
		_, err := f.restore(name, point...)
		require.NotNil(f.t, err, point)
		require.Equal(f.t, failure.ObjectMissing, err.Code, err.Message)
	}
}

// waitForRenumberedState returns the state of name, which must be survivor under a txid after a gap.
func (f *fixture) waitForRenumberedState(name string, survivor exportedState) exportedState {
	f.t.Helper()
	f.waitForStatus(name)
	state := f.export(name)
	require.Equal(f.t, survivor.hash, state.hash)
	require.InDelta(f.t, uint64(survivor.Txid+manifest.GapTxidCount+1), uint64(state.Txid), 1, "at most two txids follow the survivor")
	return state
}

// requireContinuedAfterGap returns the state after one more commit.
func (f *fixture) requireContinuedAfterGap(name string, survivor, lost exportedState) exportedState {
	t, ctx := f.t, f.t.Context()
	t.Helper()
	base := f.waitForRenumberedState(name, survivor)
	latest := f.insertRow(name, 100)
	f.syncTenant(name)
	generations, err := f.admin.ListGenerations(ctx, name)
	require.NoError(t, err)
	var parent adminapi.Parent
	for _, generation := range generations {
		if generation.Reason == manifest.ReasonAcceptedLoss && generation.BaseTxid == base.Txid {
			parent = *generation.Parent
		}
	}
	require.Equal(t, survivor.Txid, parent.Txid)
	for range 2 {
		ranges := f.waitForStatus(name).Lost
		gap := ranges[len(ranges)-1]
		require.Equal(t, []chain.Txid{survivor.Txid + 1, base.Txid - 1}, []chain.Txid{gap.FromTxid, gap.ToTxid})
		require.WithinRange(t, lost.Timestamp, gap.FromTime, gap.ToTime)
		f.requireLostPoint(name, lost)
		for _, state := range []exportedState{survivor, base, latest} {
			f.requireExactRestore(name, state)
		}
		_, err = f.admin.CompactTenant(ctx, name)
		require.NoError(t, err)
		report, err := f.admin.VerifyTenant(ctx, name)
		require.NoError(t, err)
		require.True(t, report.OK && report.Protected, "%+v", report)
	}
	return latest
}

func TestAcknowledgedTxidsAreRetiredByEachAcceptedLoss(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.createTenant("shop")
	survivor := f.insertRow("shop", 100)
	var lostStates []exportedState
	for range 2 {
		f.syncTenant("shop")
		f.refuseUploads("/packs/")
		lost := f.insertRow("shop", 100)
		f.loseLog(false)
		survivor, lostStates = f.requireContinuedAfterGap("shop", survivor, lost), append(lostStates, lost)
	}
	require.NoError(t, errors.Join(f.Nodes[0].Kill(), f.Nodes[0].Restart(t.Context())))
	f.requireLiveStates(map[string]exportedState{"shop": survivor})
	require.Len(t, f.waitForStatus("shop").Lost, 2)
	f.requireLostPoint("shop", lostStates[0])
}

func TestPublishedTxidsOfALostPackAreRetired(t *testing.T) {
	f := startFixture(t, 1, nil)
	survivors, lostStates := map[string]exportedState{}, map[string]exportedState{}
	for _, name := range []string{"ends-in-pack", "continues", "unaffected"} {
		f.createTenant(name)
		survivors[name] = f.export(name)
		f.syncTenant(name)
	}
	f.refuseUploads("streams/node-1/1/index")
	publishRow := func(name string) (exportedState, string) {
		state := f.insertRow(name, 100)
		_, err := f.admin.ResolvePoint(t.Context(), name, chain.Point{})
		require.NoError(t, err)
		objects := f.requireExactRestore(name, state).Objects
		return state, objects[len(objects)-1].Key
	}
	var lostKeys [2]string
	lostStates["ends-in-pack"], lostKeys[0] = publishRow("ends-in-pack")
	_, lostKeys[1] = publishRow("continues")
	lostStates["continues"], _ = publishRow("continues")
	unaffected, _ := publishRow("unaffected")
	require.NoError(t, f.Nodes[0].Kill())
	for _, key := range lostKeys {
		require.NoError(t, f.Emulator.Damage(t.Context(), emulator.Damage{Key: key, Action: emulator.DamageDelete}))
	}
	f.loseLog(false)

	for name, lost := range lostStates {
		f.requireContinuedAfterGap(name, survivors[name], lost)
	}
	f.waitForRenumberedState("unaffected", unaffected)
}

func TestLossCoversTenantsThatNoPackNames(t *testing.T) {
	f, ctx := startFixture(t, 1, nil), t.Context()
	f.createTenant("source")
	survivor := f.export("source")
	f.syncTenant("source")
	require.NoError(t, f.Emulator.SetFaults(ctx, 1,
		emulator.Rule{Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: "/packs/"},
		emulator.Rule{Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: "/snapshots/"}))
	_, err := f.admin.ForkTenant(ctx, "source", "fork", chain.AtTxid(survivor.Txid))
	require.NoError(t, err)
	lost := f.insertRow("fork", 100)
	f.loseLog(false)

	f.requireLostPoint("fork", lost)
	f.requireContinuedAfterGap("fork", survivor, lost)
}

func TestDeletedTenantIsUndeletedAfterItsGap(t *testing.T) {
	f, ctx := startFixture(t, 1, nil), t.Context()
	f.createTenant("shop")
	survivor := f.insertRow("shop", 100)
	_, err := f.admin.DeleteTenant(ctx, "shop")
	require.NoError(t, err)
	f.loseLog(false)
	f.waitUntil(func() error {
		_, err := f.admin.RestoreTenant(ctx, "shop", chain.Point{})
		return err
	})
	f.waitForRenumberedState("shop", survivor)
}

func TestDatabaseFileWithLostCommitsIsSetAside(t *testing.T) {
	f := startFixture(t, 1, map[string]string{"idle_timeout": "100ms"})
	f.createTenant("shop")
	survivor := f.insertRow("shop", 100)
	f.syncTenant("shop")
	f.refuseUploads("/packs/")
	lost := f.insertRow("shop", 100_000)
	path := filepath.Join(f.Nodes[0].DataDir, "tenants", f.waitForStatus("shop").ID.String(), "database.sqlite")
	f.waitUntil(func() error { return checkFileHash(path, lost.hash) })
	f.loseLog(true)

	f.requireContinuedAfterGap("shop", survivor, lost)
	retired, err := filepath.Glob(filepath.Join(f.Nodes[0].DataDir, "retired", "*", "database.sqlite"))
	require.NoError(t, err)
	require.Len(t, retired, 1)
	require.NoError(t, checkFileHash(retired[0], lost.hash))
}

func TestOnlyCopyOfTheSurvivingStateIsRenumbered(t *testing.T) {
	f := startFixture(t, 1, map[string]string{"idle_timeout": "100ms"})
	_, survivor, path := f.destroyOnlySnapshot()
	f.waitUntil(func() error { return checkFileHash(path, survivor.hash) })
	f.loseLog(true)

	base := f.waitForRenumberedState("shop", survivor)
	report, err := f.admin.VerifyTenant(t.Context(), "shop")
	require.NoError(t, err)
	require.True(t, report.Protected)
	f.requireExactRestore("shop", base)
}

func TestClaimerRetiresTheTxidsOfALostLog(t *testing.T) {
	f := startFixture(t, 4, fastFailover)
	f.createTenant("shop")
	survivor := f.insertRow("shop", 100)
	f.syncTenant("shop")
	owner, others := f.findOwner("shop")
	f.refuseUploads("streams/" + owner.ID + "/")
	lost := f.insertRow("shop", 100)
	for _, node := range f.Nodes {
		require.NoError(t, node.Pause())
	}
	for _, node := range f.Nodes {
		require.NoError(t, errors.Join(node.Kill(), node.EraseDisk()))
	}
	require.NoError(t, f.Emulator.ClearFaults(t.Context()))
	for _, node := range others {
		require.NoError(t, node.Start())
	}
	for _, node := range others {
		f.acceptLoss(node)
	}
	f.acceptLoss(owner)

	f.requireContinuedAfterGap("shop", survivor, lost)
	require.NotEqual(t, owner.ID, f.waitForStatus("shop").Owner)
}

func TestAcceptLossRebuildsADestroyedIndex(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.createTenant("shop")
	f.syncTenant("shop")
	published := f.insertRow("shop", 100)
	f.syncTenant("shop")
	f.refuseUploads("/packs/")
	unpublished := f.insertRow("shop", 100)
	require.NoError(t, f.Nodes[0].Kill())
	f.corruptBothCopies(pack.IndexKey(chain.StreamID{Node: f.Nodes[0].ID, Number: 1}))
	require.NoError(t, errors.Join(f.Emulator.ClearFaults(t.Context()), f.Nodes[0].Start()))
	f.acceptLoss(f.Nodes[0])

	f.waitForRenumberedState("shop", unpublished)
	f.requireExactRestore("shop", published)
	f.requireExactRestore("shop", unpublished)
}

func TestPastSecondsRestoreFromAnIdleAndFromAStoppedNode(t *testing.T) {
	f := startFixture(t, 1, nil)
	f.createTenant("shop")
	state := f.insertRow("shop", 100)
	for _, step := range []func() error{func() error { return nil }, f.Nodes[0].Stop} {
		require.NoError(t, step())
		second := time.Now().Add(2 * time.Second).Format(time.RFC3339)
		f.waitUntil(func() error {
			output, err := f.restore("shop", "--timestamp", second)
			if err != nil {
				return err
			}
			require.Equal(t, state.hash, output.hash)
			return nil
		})
	}
}

func checkFileHash(path, expected string) error {
	content, err := os.ReadFile(path)
	if actual := fmt.Sprintf("%x", sha256.Sum256(content)); err == nil && actual != expected {
		return fmt.Errorf("%s has hash %s, expected %s", path, actual, expected)
	}
	return err
}
