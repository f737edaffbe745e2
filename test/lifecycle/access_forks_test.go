package lifecycle_test

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func (f *fixture) createOwnerClient() (*client.Client, adminapi.Token) {
	token, err := f.admin.CreateToken(f.ctx, name, adminapi.TokenRequest{Access: adminapi.AccessOwner, ExpiresIn: "1h"})
	require.NoError(f.t, err)
	return f.NewClient(f.Machines[2], token.Token), token
}

// tryForkCalls returns the error codes of SQL, status, reset and the creation of a token.
func (f *fixture) tryForkCalls(caller *client.Client, forkName string) (codes []failure.Code) {
	addCode := func(_ any, err error) { codes = append(codes, failure.CodeOf(err)) }
	addCode(caller.ExecuteSQL(f.ctx, forkName, "INSERT INTO items VALUES (1)"))
	addCode(caller.GetStatus(f.ctx, forkName))
	addCode(caller.ResetFork(f.ctx, forkName, chain.Point{}))
	addCode(caller.CreateToken(f.ctx, forkName, adminapi.TokenRequest{Access: adminapi.AccessReadOnly}))
	return codes
}

func (f *fixture) listForkNames(caller *client.Client) (names []string) {
	forks, err := caller.ListForks(f.ctx, name)
	require.NoError(f.t, err)
	for _, fork := range forks {
		names = append(names, fork.Name)
	}
	return names
}

func TestOwnerTokenManagesOnlyTheForksThatItMade(t *testing.T) {
	runScenario(t, func(f *fixture) {
		const forbidden, unauthorized = failure.Forbidden, failure.Unauthorized
		f.createTenant(1)
		creator, creatorToken := f.createOwnerClient()
		other, _ := f.createOwnerClient()
		f.createFork(name, "staging", "")
		fork, err := creator.ForkTenantWithExpiry(f.ctx, name, "pr-1", chain.Point{}, "2d")
		require.NoError(f.t, err)
		require.Equal(f.t, []string{"pr-1", "staging"}, f.listForkNames(f.admin))
		require.Equal(f.t, []string{"pr-1"}, f.listForkNames(creator))
		require.Empty(f.t, f.listForkNames(other))

		application, err := creator.CreateToken(f.ctx, "pr-1", adminapi.TokenRequest{Access: adminapi.AccessReadWrite})
		require.NoError(f.t, err)
		require.Equal(f.t, creatorToken.ExpiresAt, application.ExpiresAt)
		require.Equal(f.t, []failure.Code{"", "", "", ""}, f.tryForkCalls(creator, "pr-1"))
		require.Equal(f.t, []failure.Code{"", "", forbidden, forbidden}, f.tryForkCalls(creator, name))
		require.Equal(f.t, []failure.Code{"", "", forbidden, forbidden},
			f.tryForkCalls(f.NewClient(f.owner, fork.Token), "pr-1"), "a reset would show the source's later data")
		require.Equal(f.t, []failure.Code{"", forbidden, forbidden, forbidden},
			f.tryForkCalls(f.NewClient(f.owner, application.Token), "pr-1"))
		refused := []failure.Code{forbidden, forbidden, forbidden, forbidden}
		require.Equal(f.t, refused, f.tryForkCalls(other, "pr-1"))
		require.Equal(f.t, refused, f.tryForkCalls(creator, "staging"))
		require.Equal(f.t, refused, f.tryForkCalls(creator, "absent"))

		f.requireSuccess(f.admin.RevokeTokens(f.ctx, name, adminapi.RevokeRequest{ID: creatorToken.ID}))
		require.Equal(f.t, []failure.Code{unauthorized, unauthorized, unauthorized, unauthorized},
			f.tryForkCalls(creator, "pr-1"))
	})
}

func TestOwnerTokenDeletesItsForksAndReusesOnlyTheirNames(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		creator, _ := f.createOwnerClient()
		f.createFork(name, "staging", "")
		for _, tenant := range []string{name, "staging"} {
			_, err := creator.DeleteTenant(f.ctx, tenant)
			f.requireCode(failure.Forbidden, err)
		}
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, "staging"))
		_, err := creator.ForkTenant(f.ctx, name, "staging", chain.Point{})
		f.requireCode(failure.TenantExists, err)

		f.requireSuccess(creator.ForkTenant(f.ctx, name, "pr-1", chain.Point{}))
		f.requireSuccess(creator.ForkTenant(f.ctx, "pr-1", "pr-1-test", chain.Point{}))
		f.requireSuccess(creator.DeleteTenant(f.ctx, "pr-1"))
		_, err = creator.DeleteTenant(f.ctx, "pr-1")
		f.requireCode(failure.TenantNotFound, err)
		_, err = creator.ResetFork(f.ctx, "pr-1-test", chain.Point{})
		require.ErrorContains(f.t, err, `the source "pr-1" of fork "pr-1-test" is deleted`)
		f.requireSuccess(creator.DeleteTenant(f.ctx, "pr-1-test"))

		fork, err := creator.ForkTenant(f.ctx, name, "pr-1", chain.Point{})
		require.NoError(f.t, err)
		require.Equal(f.t, []string{"pr-1"}, f.listForkNames(creator))
		f.requireSuccess(f.NewClient(f.owner, fork.Token).DeleteTenant(f.ctx, "pr-1"))
		require.Empty(f.t, f.listForkNames(f.admin))
	})
}

func TestTokensReachOnlyThePastOfTheirOwnFork(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		creator, creatorToken := f.createOwnerClient()
		other, _ := f.createOwnerClient()
		earlierTime := time.Now().UTC().Format(time.RFC3339Nano)
		f.insertRows(1)
		fork, err := creator.ForkTenantWithExpiry(f.ctx, name, "pr-1", chain.Point{}, "2d")
		require.NoError(f.t, err)
		own, base := f.NewClient(f.owner, fork.Token), fork.Receipt.Txid
		queryPoint := func(caller *client.Client, tenant string, point any) error {
			_, err := caller.ExecuteSQL(f.ctx, fmt.Sprint(tenant, "@", point), "SELECT * FROM items")
			return err
		}
		require.NoError(f.t, queryPoint(own, "pr-1", base))
		require.NoError(f.t, queryPoint(creator, "pr-1", base))
		f.requireCode(failure.Forbidden, queryPoint(other, "pr-1", base))
		f.requireCode(failure.Forbidden, queryPoint(own, name, base))
		f.requireCode(failure.Forbidden, queryPoint(own, "absent", base))
		f.requireCode(failure.PointExpired, queryPoint(own, "pr-1", base-1))
		f.requireCode(failure.PointExpired, queryPoint(own, "pr-1", earlierTime))
		_, err = own.RestoreTenant(f.ctx, "pr-1", chain.AtTxid(base-1))
		f.requireCode(failure.PointExpired, err)
		_, err = own.ForkTenant(f.ctx, "pr-1", "pr-2", chain.AtTxid(base-1))
		f.requireCode(failure.PointExpired, err)

		f.requireSuccess(f.admin.RevokeTokens(f.ctx, name, adminapi.RevokeRequest{ID: creatorToken.ID}))
		f.requireCode(failure.Unauthorized, queryPoint(creator, "pr-1", base))
	})
}

func TestCursorOfAForkListingNamesOnlyTheForksOfItsToken(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		creator, _ := f.createOwnerClient()
		other, _ := f.createOwnerClient()
		callers := map[string]*client.Client{"a-private": f.admin, "b": creator, "c-private": other, "d": creator}
		for forkName, caller := range callers {
			f.requireSuccess(caller.ForkTenant(f.ctx, name, forkName, chain.Point{}))
		}
		var names []string
		for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
			path := "/v1/tenants/" + name + "/forks?limit=1&cursor=" + url.QueryEscape(cursor)
			page, err := client.Call[adminapi.TenantList](f.ctx, creator, http.MethodGet, path, nil)
			require.NoError(f.t, err)
			require.NotContains(f.t, page.NextCursor, "private")
			for _, fork := range page.Tenants {
				names = append(names, fork.Name)
			}
			cursor = page.NextCursor
		}
		require.Equal(f.t, []string{"b", "d"}, names)
	})
}

// deleteDuringNextAudit deletes tenantName between the admission of the next audited call and its task.
func (f *fixture) deleteDuringNextAudit(tenantName string) {
	var hasRun atomic.Bool
	f.fileHook.Store(new(fileHook(func(_ *cluster.Machine, call memfs.Call) error {
		if call.Operation == memfs.Create && strings.HasSuffix(call.Path, "/audit.log") && hasRun.CompareAndSwap(false, true) {
			_, err := f.admin.DeleteTenant(f.ctx, tenantName)
			return err
		}
		return nil
	})))
}

func TestOwnerTokenDoesNotUndoADeletionThatOvertakesItsCall(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		owner, _ := f.createOwnerClient()
		f.requireSuccess(owner.ForkTenant(f.ctx, name, "copy", chain.Point{}))

		f.deleteDuringNextAudit("copy")
		_, resetErr := owner.ResetFork(f.ctx, "copy", chain.Point{})
		f.deleteDuringNextAudit(name)
		_, restoreErr := owner.RestoreTenant(f.ctx, name, chain.AtTxid(1))

		for tenantName, err := range map[string]error{"copy": resetErr, name: restoreErr} {
			status, statusErr := f.admin.GetStatusIncludingDeleted(f.ctx, tenantName)
			require.NoError(f.t, statusErr)
			require.NotNil(f.t, status.DeletedAt, tenantName)
			f.requireCode(failure.TenantNotFound, err)
		}
	})
}
