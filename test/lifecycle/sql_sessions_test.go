package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/server/client"
)

func (f *fixture) executeOnStream(baton any, sql string) (nextBaton any) {
	request := map[string]any{"type": "execute", "stmt": map[string]any{"sql": sql}}
	response, err := client.Call[map[string]any](f.ctx, f.admin, "POST", "/db/"+name+"/v2/pipeline",
		map[string]any{"baton": baton, "requests": []any{request}})
	require.NoError(f.t, err)
	require.Nil(f.t, response["results"].([]any)[0].(map[string]any)["error"])
	return response["baton"]
}

func TestIdleStreamsWriteAfterTwoMovesAndARestartOfTheSecondOwner(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		first, second := f.executeOnStream(nil, countItemsSQL), f.executeOnStream(nil, countItemsSQL)
		f.moveTenant(f.Machines[1])
		f.insertRows(1)
		f.moveTenant(f.Machines[2])
		f.executeOnStream(first, "CREATE TABLE first(value)")
		require.True(f.t, f.Machines[1].Stop(time.Minute))
		f.waitUntilReady(f.Machines[1])
		f.executeOnStream(second, "CREATE TABLE second(value)")
	})
}

func TestIdleStreamWritesAfterARestoreAndMoves(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		baton := f.executeOnStream(nil, "CREATE TABLE first(value)")
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(1)))
		f.moveTenant(f.Machines[1])
		baton = f.executeOnStream(baton, "CREATE TABLE second(value)")
		f.moveTenant(f.Machines[2])
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(1)))
		baton = f.executeOnStream(baton, "CREATE TABLE third(value)")
		f.moveTenant(f.Machines[0])
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(1)))
		f.moveTenant(f.Machines[1])
		f.executeOnStream(baton, "CREATE TABLE fourth(value)")
	})
}

func (f *fixture) requireDoubleQuotedStrings(tenant string, isAllowed bool) {
	f.t.Helper()
	_, err := f.admin.ExecuteSQL(f.ctx, tenant, `SELECT "absent"`)
	if isAllowed {
		require.NoError(f.t, err, tenant)
	} else {
		require.ErrorContains(f.t, err, "no such column", tenant)
	}
}

func TestNewTenantRefusesDoubleQuotedStringsUnlessItsCreationAllowsThem(t *testing.T) {
	runScenario(t, func(f *fixture) {
		for tenant, setting := range map[string]*bool{"default": nil, "refusing": new(false), "allowing": new(true)} {
			status, err := f.admin.CreateTenant(f.ctx, tenant, adminapi.CreateRequest{TenantSettings: adminapi.TenantSettings{DoubleQuotedStrings: setting}})
			require.NoError(f.t, err)
			isAllowed := tenant == "allowing"
			require.Equal(f.t, &isAllowed, status.Settings.DoubleQuotedStrings)
			f.requireDoubleQuotedStrings(tenant, isAllowed)
			_, err = f.admin.ExecuteSQL(f.ctx, tenant, `CREATE TABLE items(kind CHECK (kind <> "absent"))`)
			require.Equal(f.t, isAllowed, err == nil, "error: %v", err)
			f.requireSuccess(f.admin.ForkTenant(f.ctx, tenant, tenant+"-fork", chain.Point{}))
			f.requireDoubleQuotedStrings(tenant+"-fork", isAllowed)
		}
	})
}

func TestRefusalOfDoubleQuotedStringsFollowsTheTenantAndSparesEarlierPoints(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(0)
		f.requireDoubleQuotedStrings(name, true)
		f.commit(`CREATE VIEW labels AS SELECT "text"`)
		f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{DoubleQuotedStrings: new(false)}))
		f.requireDoubleQuotedStrings(name, false)
		f.commit("DROP VIEW labels")
		f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "1000h"}))

		former := f.owner
		f.killNode(former)
		f.useOtherNode(former)
		f.waitForFailover(former)
		f.requireDoubleQuotedStrings(name, false)
		f.requireDoubleQuotedStrings(name+"@3", false)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name+"@2", "SELECT * FROM labels"))

		f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{DoubleQuotedStrings: new(true)}))
		f.requireDoubleQuotedStrings(name, true)
	})
}
