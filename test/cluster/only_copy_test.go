package cluster_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// importEmptyTenant is createTenant for a tenant whose first snapshot cannot be regenerated.
func (f *fixture) importEmptyTenant(name string) {
	path := filepath.Join(f.t.TempDir(), "empty.sqlite")
	require.NoError(f.t, engine.CreateFile(vfs.OS, path, 4096, 0))
	content, err := os.ReadFile(path)
	require.NoError(f.t, err)
	_, err = f.admin.ImportTenant(f.t.Context(), name, bytes.NewReader(content), int64(len(content)))
	require.NoError(f.t, err)
	f.execute(name, "CREATE TABLE items(id INTEGER PRIMARY KEY, payload)")
}

// destroyOnlySnapshot creates the tenant shop and leaves its owner with the only copy of the database, at path.
func (f *fixture) destroyOnlySnapshot() (owner *devcluster.Process, state exportedState, path string) {
	f.importEmptyTenant("shop")
	state = f.insertRow("shop", 10_000)
	f.syncTenant("shop")
	owner = f.FindNode(f.waitForStatus("shop").Owner)
	key := f.requireExactRestore("shop", state).Objects[0].Key
	require.NoError(f.t, f.Emulator.Damage(f.t.Context(), emulator.Damage{Key: key, Action: emulator.DamageDelete}))
	return owner, state, filepath.Join(owner.DataDir, "tenants", f.waitForStatus("shop").ID.String(), "database.sqlite")
}

// startBlockedRepair returns once shop has a repair generation whose snapshot the store refuses.
func (f *fixture) startBlockedRepair() {
	f.refuseUploads("/snapshots/")
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	admin := f.admin
	go func() { _, _ = admin.VerifyTenant(ctx, "shop") }()
	f.waitForPendingSnapshot("shop")
}

func (f *fixture) waitForPendingSnapshot(name string) {
	f.waitUntil(func() error {
		if f.waitForStatus(name).SnapshotPendingSince == nil {
			return errors.New("the repair generation is not committed yet")
		}
		return nil
	})
}

func TestDiskThatReturnsAfterAnAcceptedLossKeepsTheOnlyCopy(t *testing.T) {
	f, ctx := startFixture(t, 4, fastFailover), t.Context()
	owner, state, _ := f.destroyOnlySnapshot()
	f.findOwner("shop")
	require.NoError(t, owner.Kill())
	f.waitUntil(func() error {
		_, err := f.admin.AcceptLoss(ctx, owner.ID, adminapi.AcceptLossRequest{Confirm: owner.ID})
		return err
	})
	f.requireRepairFromReturningDisk(owner, state)
}

// requireRepairFromReturningDisk shows by the repair that the disk has kept its files, which move to retired/ and back.
func (f *fixture) requireRepairFromReturningDisk(owner *devcluster.Process, state exportedState) {
	t, ctx := f.t, f.t.Context()
	require.NoError(t, owner.Restart(ctx))
	f.waitUntil(func() error {
		if status, err := f.admin.GetStatusIncludingDeleted(ctx, "shop"); err != nil || status.Owner != owner.ID || !status.Protected {
			return errors.Join(err, errors.New("the tenant has not returned to its files and been repaired"))
		}
		return nil
	})
	f.requireExactRestore("shop", state)
}

func TestDrainKeepsTheOnlyCopyOfADeletedTenant(t *testing.T) {
	f, ctx := startFixture(t, 3, nil), t.Context()
	owner, state, _ := f.destroyOnlySnapshot()
	f.startBlockedRepair()
	_, err := f.admin.DeleteTenant(ctx, "shop")
	require.NoError(t, err)
	_, drainErr := f.admin.DrainNode(ctx, owner.ID)
	require.NoError(t, f.Emulator.ClearFaults(ctx))

	f.waitUntil(func() error {
		_, err := f.admin.VerifyTenant(ctx, "shop")
		return err
	})
	f.requireExactRestore("shop", state)
	requireCode(t, failure.Conflict, drainErr)
}

func TestFailoverKeepsTheOnlyCopyOfADeletedTenant(t *testing.T) {
	f, ctx := startFixture(t, 4, fastFailover), t.Context()
	owner, state, _ := f.destroyOnlySnapshot()
	f.startBlockedRepair()
	f.findOwner("shop")
	_, err := f.admin.DeleteTenant(ctx, "shop")
	require.NoError(t, err)
	require.NoError(t, errors.Join(owner.Kill(), f.Emulator.ClearFaults(ctx)))
	f.waitUntil(func() error {
		status, err := f.admin.GetStatusIncludingDeleted(ctx, "shop")
		if status.SnapshotPendingSince != nil {
			return errors.New("the new owner has not cancelled the repair yet")
		}
		return err
	})
	f.requireRepairFromReturningDisk(owner, state)
}

func TestDamagedLocalPageDoesNotCancelARepairWhoseViewIsIntact(t *testing.T) {
	f, ctx := startFixture(t, 1, nil), t.Context()
	owner, repaired, path := f.destroyOnlySnapshot()
	f.startBlockedRepair()
	latest := f.insertRow("shop", 1<<20)
	// A second generation checkpoints the new pages, which the repair's view does not contain.
	repairGeneration, admin := f.waitForStatus("shop").Generation, f.admin
	snapshotCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { _, _ = admin.SnapshotTenant(snapshotCtx, "shop") }()
	f.waitUntil(func() error {
		if f.waitForStatus("shop").Generation == repairGeneration {
			return errors.New("the second generation is not committed yet")
		}
		return nil
	})
	cancel()
	require.NoError(t, owner.Kill())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Greater(t, len(content), 1<<20)
	content[500_000] ^= 1
	require.NoError(t, errors.Join(os.WriteFile(path, content, 0o600), owner.Restart(ctx)))
	// The query fails on the damaged page, unless a background job has read that page first and caused the rebuild.
	if result, err := f.admin.ExecuteSQL(ctx, "shop", "SELECT length(hex(payload)) FROM items"); err == nil {
		require.Equal(t, []client.Values{{int64(2 * 10_000)}, {int64(2 << 20)}}, result.Rows)
		require.Contains(t, owner.ReadLogTail(1<<20), "the local database is damaged", "the query has read a damaged page")
	}
	require.Equal(t, latest, f.export("shop"), "the view and the log rebuild the database")
	// This interrupts the upload, which has read its only chunk already.
	require.NoError(t, errors.Join(owner.Kill(), owner.Restart(ctx)))

	require.NoError(t, f.Emulator.ClearFaults(ctx))
	f.waitUntil(func() error {
		if f.waitForStatus("shop").SnapshotPendingSince != nil {
			return errors.New("a snapshot is still pending")
		}
		return nil
	})
	f.requireExactRestore("shop", repaired)
	f.requireExactRestore("shop", latest)
	require.Equal(t, latest, f.export("shop"))
}
