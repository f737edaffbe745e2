package lifecycle_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/config"
)

func TestStoppingNodeFinishesARunningStatementAndServesMeanwhile(t *testing.T) {
	settings := config.Default()
	settings.Acknowledge = config.AcknowledgeStore
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(1)
		f.refuseUploads("/packs/") // The commit waits for its pack.
		waitForInsert := startCall(func() (any, error) { return f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)") })
		time.Sleep(time.Second)
		waitForStop := startCall(func() (bool, error) { return f.owner.Stop(time.Minute), nil })
		time.Sleep(8 * time.Second)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "SELECT 1 FROM items"))
		health, err := f.connect(f.owner).GetHealth(f.ctx)
		require.NoError(f.t, err)
		require.False(f.t, health.Ready)
		f.refuseUploads()
		require.NoError(f.t, waitForInsert())
		require.NoError(f.t, waitForStop())
		f.requireRowCount(f.admin, 2)
	})
}

func TestStoppingNodeFinishesAnOperationAndReportsItsResult(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		f.refuseUploads("/packs/", "/segments/")
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)"))
		waitForSync := startCall(func() (any, error) { return f.NewPollingClient(f.Machines[1]).SyncTenant(f.ctx, name) })
		time.Sleep(time.Second)
		waitForStop := startCall(func() (bool, error) { return f.owner.Stop(time.Minute), nil })
		time.Sleep(12 * time.Second)
		f.refuseUploads()
		require.NoError(f.t, waitForSync())
		require.NoError(f.t, waitForStop())
	})
}

func TestNodeWithoutRunningRequestsStopsWithin20Seconds(t *testing.T) {
	for label, injectFault := range map[string]func(*fixture){
		"no fault":        func(*fixture) {},
		"store partition": func(f *fixture) { f.owner.BlockStore() },
		"peer partition":  func(f *fixture) { f.Network.Block(f.ListLinks(f.owner)...) },
	} {
		t.Run(label, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(1)
				f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "INSERT INTO items VALUES (1)"))
				injectFault(f)
				require.True(f.t, f.owner.Stop(20*time.Second))
			})
		})
	}
}

// slowReader returns 100 bytes a second.
type slowReader struct{ io.Reader }

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Second)
	return r.Reader.Read(buffer[:min(len(buffer), 100)])
}

func TestStoppingNodeFinishesATransferThatOutlastsTheQueryTimeout(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		var database bytes.Buffer
		f.requireSuccess(f.admin.ExportTenant(f.ctx, name, &database))
		size := int64(database.Len())
		wait := startCall(func() (any, error) {
			return f.connect(f.owner).ImportTenant(f.ctx, "copy", slowReader{&database}, size)
		})
		time.Sleep(5 * time.Second)
		require.True(f.t, f.owner.Stop(5*time.Minute))
		require.NoError(f.t, wait())
	})
}

func TestStoppingNodeFinishesARestoreThatOutlastsTheQueryTimeout(t *testing.T) {
	settings := config.Default()
	settings.QueryTimeout = time.Second
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(3)
		f.holdSnapshotReads(func() { time.Sleep(12 * time.Second) })
		waitForRestore := startCall(func() (any, error) { return f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(2)) })
		time.Sleep(time.Second)
		require.True(f.t, f.owner.Stop(5*time.Minute))
		require.NoError(f.t, waitForRestore())
		f.requireRowCount(f.admin, 1)
	})
}
