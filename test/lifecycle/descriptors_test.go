package lifecycle_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// With 128 descriptors a node keeps 8 databases open, so it must close them long before idle_timeout.
func TestDatabasesBeyondTheDescriptorLimitTakeTurns(t *testing.T) {
	const tenantCount = 48
	settings := config.Default()
	settings.IdleTimeout *= 60
	runWithOptions(t, cluster.Options{Settings: settings, Descriptors: 128}, func(f *fixture) {
		for index := range tenantCount {
			f.requireSuccess(f.admin.CreateTenant(f.ctx, fmt.Sprint(name, index), adminapi.CreateRequest{}))
			f.requireSuccess(f.admin.ExecuteSQL(f.ctx, fmt.Sprint(name, index), fmt.Sprintf("CREATE TABLE items AS SELECT %d", index)))
		}
		var openCount atomic.Int64
		f.fileHook.Store(new(fileHook(func(_ *cluster.Machine, call memfs.Call) error {
			if call.Operation == memfs.Open && strings.HasSuffix(call.Path, "/database.sqlite") {
				openCount.Add(1)
			}
			return nil
		})))
		for index := range tenantCount {
			result, err := f.admin.ExecuteSQL(f.ctx, fmt.Sprint(name, index), "SELECT * FROM items")
			require.NoError(f.t, err)
			require.EqualValues(f.t, index, result.Rows[0][0])
		}
		require.GreaterOrEqual(f.t, openCount.Load(), int64(tenantCount-8*len(f.Machines)))
	})
}
