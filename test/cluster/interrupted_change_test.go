package cluster_test

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// restartDuringChange restarts owner after change has sent a manifest write that isChange selects. That write
// reaches the store only when the returned function is called, which is after owner serves the tenant again.
func (f *fixture) restartDuringChange(
	owner *devcluster.Process, name string, change func(context.Context) error, isChange func(*manifest.Manifest) bool,
) (deliverWrite func()) {
	ctx := f.t.Context()
	proxy := f.startWriteHoldingProxy(owner, isChange)
	f.waitForStatus(name)
	result := make(chan error, 1)
	go func() { result <- change(ctx) }()
	var held *http.Request
	select {
	case held = <-proxy.heldWrites:
	case err := <-result:
		require.FailNow(f.t, "the change ended without its manifest write", "error: %v", err)
	}
	require.NoError(f.t, owner.Kill())
	require.Error(f.t, <-result)
	proxy.isHolding.Store(false)
	require.NoError(f.t, owner.Restart(ctx))
	require.Equal(f.t, owner.ID, f.waitForStatus(name).Owner)
	return func() {
		response, err := http.DefaultTransport.RoundTrip(held)
		require.NoError(f.t, err)
		require.NoError(f.t, response.Body.Close())
		require.Contains(f.t, []int{http.StatusOK, http.StatusPreconditionFailed}, response.StatusCode)
	}
}

func TestDelayedHandoffOfARestartedOwnerLosesNoWrite(t *testing.T) {
	f := startFixture(t, 3, nil)
	f.createTenant("shop")
	owner, others := f.findOwner("shop")
	move := func(ctx context.Context) error {
		_, err := f.newClient(owner).MoveTenant(ctx, "shop", others[1].ID)
		return err
	}
	deliverWrite := f.restartDuringChange(owner, "shop", move, func(next *manifest.Manifest) bool {
		return next.Owner.Stream.Node == others[1].ID
	})
	state := f.insertRow("shop", 100)
	f.syncTenant("shop")
	deliverWrite()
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
	deliverWrite := f.restartDuringChange(owner, "shop", func(ctx context.Context) error {
		_, err := f.admin.DeleteTenant(ctx, "shop")
		return err
	}, (*manifest.Manifest).IsDeleted)
	deliverWrite()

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
	current, err := catalog.ReadVerified(ctx, store, id)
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
		// With nothing to compact, the first manifest write of a move is its handoff.
		f.syncTenant(name)
		_, err := f.admin.CompactTenant(t.Context(), name)
		require.NoError(t, err)
		_, others := f.findOwner(name)
		f.changeManifest(name, func(next *manifest.Manifest) {
			next.Writer = manifest.Incarnation{OwnershipEpoch: next.Owner.Epoch, StreamEpoch: 100}
		})
		_, err = change(name, others[0].ID)
		requireCode(t, failure.OutcomeUnknown, err)
	}
}
