package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// loseSuccessor pauses the owner at txid 2, lets its successor publish txid 3, and destroys that machine.
func (f *fixture) loseSuccessor() (successor *cluster.Machine, resumeOwner func()) {
	f.createCompactedTenant()
	resumeOwner = f.owner.Pause()
	successor = f.waitForFailover(f.owner)
	f.useOtherNode(f.owner, successor)
	f.requireRowCount(f.admin, 1)
	f.insertRows(1)
	f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
	successor.KeepDown()
	successor.Kill()
	return successor, resumeOwner
}

// requireContinuationAfterGap expects the tenant to have rowCount rows, and to list every txid after lastTxid as lost.
func (f *fixture) requireContinuationAfterGap(rowCount int, lastTxid chain.Txid) {
	f.requireRowCount(f.admin, rowCount)
	// In an emptied bucket only the live database has the state after the gap, until the repair has uploaded it.
	f.waitUntil(func() error {
		_, err := f.admin.ForkTenant(f.ctx, name, "base", chain.AtTxid(lastTxid+manifest.SuccessorGapTxidCount))
		return err
	})
	result, err := f.admin.ExecuteSQL(f.ctx, name, "CREATE TABLE after_gap(value)")
	require.NoError(f.t, err)
	require.Equal(f.t, lastTxid+manifest.SuccessorGapTxidCount+1, result.Txid)
	f.waitUntil(func() error {
		_, err := f.admin.SyncTenant(f.ctx, name)
		return err
	})
	status, err := f.admin.GetStatus(f.ctx, name)
	require.NoError(f.t, err)
	require.NotEmpty(f.t, status.Lost)
	require.Equal(f.t, lastTxid+manifest.SuccessorGapTxidCount-1, status.Lost[len(status.Lost)-1].ToTxid)
	// The successor has issued the later two if it has accepted a loss itself.
	for _, offset := range []chain.Txid{1, manifest.GapTxidCount + 1, 9*manifest.GapTxidCount + 1} {
		_, err = f.admin.ForkTenant(f.ctx, name, "lost", chain.AtTxid(lastTxid+offset))
		f.requireCode(failure.ObjectMissing, err)
	}
	f.requireSuccess(f.admin.ForkTenant(f.ctx, name, "kept", chain.AtTxid(result.Txid)))
}

func (f *fixture) removeNode(machine *cluster.Machine) {
	f.waitUntil(func() error {
		_, err := f.admin.RemoveNode(f.ctx, machine.ID)
		return err
	})
}

func TestFormerOwnerSkipsTheTxidsOfARemovedSuccessorInAnEmptiedBucket(t *testing.T) {
	runWithNodes(t, 5, func(f *fixture) {
		successor, resumeOwner := f.loseSuccessor()
		f.emptyBucket()
		resumeOwner()
		time.Sleep(20 * time.Second)
		f.removeNode(successor)
		f.requireContinuationAfterGap(1, 2)
	})
}

func TestFormerOwnerSkipsTheTxidsOfARemovedSuccessorAfterItHasSeenItsFailover(t *testing.T) {
	runWithNodes(t, 5, func(f *fixture) {
		successor, resumeOwner := f.loseSuccessor()
		for _, prefix := range []string{"change-witnesses/", "ownerships/", "manifest-bounds/", "tenants/"} {
			f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix(prefix)...)
		}
		resumeOwner()
		time.Sleep(10 * time.Second)
		f.emptyBucket()
		time.Sleep(20 * time.Second)
		f.removeNode(successor)
		f.requireContinuationAfterGap(1, 2)
	})
}

func TestFormerOwnerSkipsTheTxidsOfASuccessorThatJoinedDuringItsPause(t *testing.T) {
	for _, peerDelay := range []time.Duration{0, 8 * time.Second, 18 * time.Second} {
		t.Run(peerDelay.String(), func(t *testing.T) { resumeOwnerInAnEmptiedBucket(t, peerDelay) })
	}
}

// resumeOwnerInAnEmptiedBucket lets the former owner reach the store peerDelay before it reaches its log replicas.
func resumeOwnerInAnEmptiedBucket(t *testing.T, peerDelay time.Duration) {
	runWithNodes(t, 5, func(f *fixture) {
		f.createCompactedTenant()
		resumeOwner := f.owner.Pause()
		var refusedClaims []emulator.Rule
		for _, machine := range f.Machines {
			refusedClaims = append(refusedClaims,
				emulator.Rule{Fault: emulator.FaultUnavailable, Client: machine.ID, Method: "PUT", KeyContains: "/manifest."})
		}
		require.NoError(f.t, f.Store.SetFaults(1, refusedClaims...))
		successor := f.AddMachine()
		f.waitUntilReady(successor)
		otherNode := f.admin
		f.admin = f.connect(successor)
		require.Equal(f.t, successor, f.waitForFailover(f.owner))
		f.admin = otherNode
		require.NoError(f.t, f.Store.SetFaults(1))
		f.requireRowCount(f.admin, 1)
		f.insertRows(1)
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		time.Sleep(3 * time.Minute) // Every node learns of the successor, and none has the owner's index cached.
		successor.KeepDown()
		successor.Kill()
		f.emptyBucket()
		time.AfterFunc(peerDelay, f.Network.Block(f.ListLinks(f.owner)...))
		resumeOwner()
		time.Sleep(20 * time.Second)
		f.removeNode(successor)
		f.requireContinuationAfterGap(1, 2)
	})
}

func TestSourceOfAnUnconfirmedMoveDoesNotRewriteTheManifestOfARemovedTarget(t *testing.T) {
	runWithNodes(t, 5, func(f *fixture) {
		f.createCompactedTenant()
		target := f.Machines[1]
		f.useOtherNode(f.owner, target)
		resumeOwner := make(chan func(), 1)
		f.runAfterPut(catalog.ManifestKey(f.id)+".0", func(*cluster.Machine) { resumeOwner <- f.owner.Pause() })
		go func() { _, _ = f.connect(f.owner).MoveTenant(f.ctx, name, target.ID) }() // Its outcome is unknown.
		resume := <-resumeOwner
		time.Sleep(fencingPause)
		target.KeepDown()
		target.Kill()
		for _, prefix := range []string{"change-witnesses/", "ownerships/", "manifest-bounds/", "tenants/"} {
			f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix(prefix)...)
		}
		resume()
		f.removeNode(target)
		time.Sleep(3 * time.Minute)
		_, err := catalog.ReadManifest(f.ctx, f.CloneStore(), f.id)
		f.requireCode(failure.ObjectMissing, err)
		require.True(f.t, f.hasDatabaseFile(f.owner))
		index, err := stream.ReadIndex(f.ctx, f.CloneStore(), chain.StreamID{Node: f.owner.ID, Number: 1})
		require.NoError(f.t, err)
		require.Equal(f.t, []any{pack.StateOpen, uint64(2)}, []any{index.State, index.Epoch}, "the source was only to be fenced")
	})
}
