package cluster_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// applyDelay is longer than the restart of a node.
const applyDelay = 10 * time.Second

func (f *fixture) countManifestWrites() int64 {
	stats, err := f.Emulator.ReadStats(f.t.Context())
	require.NoError(f.t, err)
	return stats.Kinds["manifest"].Requests["PUT"]
}

// restartDuringChange restarts owner once change has sent a manifest write, and
// returns a channel that fires after the store has processed that write.
func (f *fixture) restartDuringChange(owner *devcluster.Process, change func(context.Context) error) <-chan time.Time {
	ctx, writeCount := f.t.Context(), f.countManifestWrites()
	require.NoError(f.t, f.Emulator.SetFaults(ctx, 1, emulator.Rule{
		Fault: emulator.FaultDelayedApply, Method: "PUT", KeyContains: "/manifest", DelayMilliseconds: float64(applyDelay.Milliseconds()),
	}))
	result := make(chan error, 1)
	go func() { result <- change(ctx) }()
	f.waitUntil(func() error {
		if f.countManifestWrites() < writeCount+2 {
			return errors.New("the manifest write has not been retried yet")
		}
		return nil
	})
	require.NoError(f.t, owner.Kill())
	require.Error(f.t, <-result)
	require.NoError(f.t, f.Emulator.ClearFaults(ctx))
	applied := time.After(applyDelay + time.Second)
	require.NoError(f.t, owner.Restart(ctx))
	return applied
}

func TestDelayedHandoffOfARestartedOwnerLosesNoWrite(t *testing.T) {
	f := startFixture(t, 3, nil)
	f.createTenant("shop")
	owner, others := f.findOwner("shop")
	move := func(ctx context.Context) error {
		_, err := f.newClient(owner).MoveTenant(ctx, "shop", others[1].ID)
		return err
	}
	applied := f.restartDuringChange(owner, move)
	f.waitForStatus("shop")
	state := f.insertRow("shop", 100)
	f.syncTenant("shop")
	<-applied
	f.requireExactRestore("shop", state)

	// The target still has the first attempt's attachment, at an earlier txid.
	require.NoError(t, move(t.Context()))
	require.Equal(t, state, f.export("shop"))
	state = f.insertRow("shop", 100)
	require.NoError(t, others[1].Restart(t.Context()))
	f.requireExactRestore("shop", state)
}

func TestDelayedDeletionOfARestartedOwnerLosesNoWrite(t *testing.T) {
	f := startFixture(t, 3, nil)
	f.createTenant("shop")
	owner, _ := f.findOwner("shop")
	f.useNode(owner)
	applied := f.restartDuringChange(owner, func(ctx context.Context) error {
		_, err := f.admin.DeleteTenant(ctx, "shop")
		return err
	})
	<-applied

	// Either outcome is valid, but a tenant that accepts writes must keep its name.
	_, writeErr := f.admin.ExecuteSQL(t.Context(), "shop", "INSERT INTO items(payload) VALUES (1)")
	_, createErr := f.admin.CreateTenant(t.Context(), "shop", adminapi.CreateRequest{})
	if writeErr == nil {
		requireCode(t, failure.TenantExists, createErr)
	} else {
		requireCode(t, failure.TenantNotFound, writeErr)
		require.NoError(t, createErr)
	}
}

// changeManifest commits change to the manifest of name, as another process would.
func (f *fixture) changeManifest(name string, change func(*manifest.Manifest)) {
	ctx, store := f.t.Context(), f.openStore()
	id, err := catalog.ResolveName(ctx, store, name)
	require.NoError(f.t, err)
	current, err := catalog.ReadManifest(ctx, store, id)
	require.NoError(f.t, err)
	next := current.Manifest.Clone()
	change(next)
	_, err = catalog.SwapManifest(ctx, store, current, next)
	require.NoError(f.t, err)
}

func TestChangeThatMeetsALaterOwnerAfterItsWriteIsNotRepeated(t *testing.T) {
	f := startFixture(t, 3, nil)
	for name, change := range map[string]func(name, otherNode string) (any, error){
		"deleted": func(name, _ string) (any, error) { return f.admin.DeleteTenant(t.Context(), name) },
		"moved": func(name, node string) (any, error) {
			return f.admin.MoveTenant(t.Context(), name, node)
		},
	} {
		f.createTenant(name)
		_, others := f.findOwner(name)
		f.changeManifest(name, func(next *manifest.Manifest) {
			next.Writer = manifest.Incarnation{OwnershipEpoch: next.Owner.Epoch, StreamEpoch: 100}
		})
		_, err := change(name, others[0].ID)
		requireCode(t, failure.OutcomeUnknown, err)
	}
}
