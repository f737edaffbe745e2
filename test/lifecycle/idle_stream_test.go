package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/server/client"
)

func TestIdleStreamsWriteAfterTwoMovesAndARestartOfTheSecondOwner(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		executeSQL := func(baton any, sql string) (nextBaton any) {
			request := map[string]any{"type": "execute", "stmt": map[string]any{"sql": sql}}
			response, err := client.Call[map[string]any](f.ctx, f.admin, "POST", "/db/"+name+"/v2/pipeline",
				map[string]any{"baton": baton, "requests": []any{request}})
			require.NoError(f.t, err)
			require.Nil(f.t, response["results"].([]any)[0].(map[string]any)["error"])
			return response["baton"]
		}
		first, second := executeSQL(nil, countItemsSQL), executeSQL(nil, countItemsSQL)
		f.moveTenant(f.Machines[1])
		f.insertRows(1)
		f.moveTenant(f.Machines[2])
		executeSQL(first, "CREATE TABLE first(value)")
		require.True(f.t, f.Machines[1].Stop(time.Minute))
		f.waitUntilReady(f.Machines[1])
		executeSQL(second, "CREATE TABLE second(value)")
	})
}
