package admin_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/admin"
	"bilberry.dev/bilberry/internal/server/api/apitest"
)

func TestStoppingNodeFinishesAPlacedForkAndRefusesTheNext(t *testing.T) {
	cluster := apitest.StartCluster(t, 1)
	h, started := cluster.Nodes[0].Handler, make(chan struct{})
	var hasFinished atomic.Bool
	cluster.SetJob(func(context.Context) error {
		close(started)
		<-h.Gateway.Running.Context().Done()
		time.Sleep(50 * time.Millisecond)
		hasFinished.Store(true)
		return nil
	})
	forkErrors := make(chan error, 1)
	go func() {
		forkErrors <- apitest.GetError(admin.ForkForPeer(h.Admin, t.Context(), admin.ForkRequest{Name: "first"}))
	}()
	<-started
	h.WaitForRunningCalls(t.Context())
	wasAwaited := hasFinished.Load()
	require.NoError(t, <-forkErrors)
	require.True(t, wasAwaited)
	apitest.RequireCode(t, failure.NotOwner, apitest.GetError(admin.ForkForPeer(h.Admin, t.Context(), admin.ForkRequest{Name: "second"})))
}

// The fork would resolve its point by id at the tenant's present owner, although the name may now mean another tenant.
func TestFencedOwnerDoesNotForkForTheAdministrator(t *testing.T) {
	node := apitest.StartCluster(t, 1).Nodes[0]
	node.CreateTenant("shop").StatusError, node.Handler.Gateway.RouteTimeout = failure.Errorf(failure.NotOwner, "fenced"), 50*time.Millisecond

	apitest.RequireCode(t, failure.Unavailable, apitest.GetError(node.Admin.ForkTenant(t.Context(), "shop", "copy", chain.AtTxid(1))))
}

func TestStatusAfterAChangeIsNeverThatOfANewerTenantOfTheName(t *testing.T) {
	node := apitest.StartCluster(t, 1).Nodes[0]
	node.CreateTenant("copy")
	replaced := node.CreateTenant("replaced")
	replaced.StatusError = failure.Errorf(failure.NotOwner, "moved")

	apitest.RequireCode(t, failure.OutcomeUnknown, apitest.GetError(admin.GetStatusAfterChange(node.Handler.Admin, t.Context(), "copy", replaced)))
}

func TestOwnerTokenThatForksGetsATokenForTheForkOnly(t *testing.T) {
	cluster := apitest.StartCluster(t, 3)
	entry := cluster.Nodes[0]
	cluster.Nodes[1].CreateTenant("shop")
	token := entry.CreateToken("shop", adminapi.AccessOwner)
	fork, err := entry.NewClient(token.Token).ForkTenant(t.Context(), "shop", "copy", chain.AtTxid(7))
	require.NoError(t, err)
	assert.Equal(t, "node-2", fork.Owner)
	assert.EqualValues(t, 7, fork.Receipt.Txid)
	require.NoError(t, apitest.GetError(entry.NewClient(fork.Token).GetStatus(t.Context(), "copy")))
	apitest.RequireCode(t, failure.Forbidden, apitest.GetError(entry.NewClient(fork.Token).GetStatus(t.Context(), "shop")))
	identity, err := entry.Handler.Gateway.Authenticator.ParseToken(fork.Token)
	require.NoError(t, err)
	assert.Equal(t, token.ExpiresAt, identity.ExpiresAt)
}
