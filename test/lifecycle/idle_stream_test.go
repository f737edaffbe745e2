package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
