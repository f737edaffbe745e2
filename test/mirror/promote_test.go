package mirror_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/storemove"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/devcluster/storechange"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

var movedTenantCount = flag.Int("moved-tenants", 20, "number of tenants in TestRunbookMovesACluster; from 1000 the stores have S3's latency")

func (f *fixture) newPromoteCommand(arguments ...string) *exec.Cmd {
	return f.newCommand(f.Info.Store, append([]string{"store", "promote", "--to", f.target.URL}, arguments...)...)
}

func (f *fixture) forEachTenant(count int, action func(name string) error) {
	var group errgroup.Group
	group.SetLimit(32)
	for index := range count {
		group.Go(func() error { return action(fmt.Sprint("tenant-", index)) })
	}
	require.NoError(f.t, group.Wait())
}

// restartOnTarget is the step that follows a promotion, for nodes that exit by themselves.
func (f *fixture) restartOnTarget() {
	for _, node := range f.Nodes {
		f.waitUntil(func() error {
			if node.IsRunning() {
				return fmt.Errorf("%s still runs", node.ID)
			}
			return nil
		})
		require.Contains(f.t, node.ReadLogTail(4096), "Set store_url to "+f.target.URL)
	}
	require.NoError(f.t, f.Stop())
	f.startCluster(devcluster.Options{Directory: f.Directory, StoreURL: f.target.URL, StoreCredentials: f.target.Credentials})
}

func ignoreExit(*devcluster.Process, error) {}

// The steps are those of docs/operate/move.md.
func TestRunbookMovesACluster(t *testing.T) {
	options := devcluster.Options{OnExit: ignoreExit}
	if *movedTenantCount >= 1000 {
		options.StoreProfile = emulator.ProfileS3
	}
	f := startPortableFixture(t, options)
	f.forEachTenant(*movedTenantCount, func(name string) error {
		_, err := f.tryCreateTenant(name)
		return err
	})
	f.createTenant("shop")
	oldPoint := f.insertRows("shop", 2)
	f.compactTenants("shop")
	f.forkTenant("shop", "preview", "24h")
	f.createTenant("busy")
	token, err := f.admin.CreateToken(t.Context(), "shop", adminapi.TokenRequest{Access: adminapi.AccessReadWrite})
	require.NoError(t, err)

	f.mirrorOnce() // Step 1
	var report storemove.PromotionReport
	require.NoError(t, runCommand(f.newPromoteCommand("--dry-run"), &report)) // Step 2
	require.Len(t, report.Nodes, len(f.Nodes))
	requireCode(t, failure.InvalidRequest, runCommand(f.newPromoteCommand(), &report))

	lastShopState := f.insertRows("shop", 1)
	var acknowledgedCount atomic.Int64
	var pausedAt time.Time
	var writer sync.WaitGroup
	admin := f.admin
	writer.Go(func() {
		for {
			pausedAt = time.Now()
			if _, err := admin.ExecuteSQL(t.Context(), "busy", fmt.Sprintf("INSERT INTO items VALUES (%d)", acknowledgedCount.Load())); err != nil {
				return
			}
			acknowledgedCount.Add(1)
		}
	})
	require.NoError(t, runCommand(f.newPromoteCommand("--force"), &report)) // Step 4
	require.Equal(t, clusterrecord.StateActive, report.State)
	writer.Wait()
	f.restartOnTarget() // Steps 3 and 5
	f.forEachTenant(*movedTenantCount, func(name string) error {
		_, err := f.admin.ExecuteSQL(t.Context(), name, insertStatement)
		return err
	})
	t.Logf("the source was frozen for %.1f s, and every tenant had a new commit %s after the last acknowledged write",
		report.FrozenSeconds, time.Since(pausedAt))

	result, err := f.admin.ExecuteSQL(t.Context(), "busy", fmt.Sprintf("SELECT payload FROM items WHERE payload < %d", acknowledgedCount.Load()))
	require.NoError(t, err)
	require.Len(t, result.Rows, int(acknowledgedCount.Load()))
	f.requireRestore(oldPoint, "shop", selectTime(oldPoint.Timestamp)...)
	f.requireRestore(lastShopState, "shop")
	require.Equal(t, lastShopState.Txid+1, f.insertRows("shop", 1).Txid)
	f.requireSuccess(client.New(f.Nodes[1].URL, token.Token, client.Options{}).ExecuteSQL(t.Context(), "shop", "SELECT 1"))
	for _, name := range []string{"shop", "preview", "busy"} { // Step 6
		verification, err := f.admin.VerifyTenant(t.Context(), name)
		require.NoError(t, err)
		require.True(t, verification.OK, "%s: %+v", name, verification)
	}
}

func TestKilledPromotionIsAbortedAndThenRepeated(t *testing.T) {
	f := startFixture(t, devcluster.Options{OnExit: ignoreExit})
	f.createTenant("shop")
	f.insertRows("shop", 1)
	killWhileFrozen := func() {
		// The copy of the sealed streams cannot end.
		require.NoError(t, f.targetControl.Control.SetFaults(t.Context(), 1, emulator.Rule{Fault: emulator.FaultTimeout, Method: "PUT", KeyContains: "writer-stops/"}))
		command := f.newPromoteCommand("--force")
		waitForExit := f.startProcess(command)
		f.waitUntil(func() error {
			if health, err := f.admin.GetHealth(t.Context()); !strings.Contains(fmt.Sprint(health.Problems), "frozen") {
				return errors.Join(err, errors.New("the node has not seen a frozen record"))
			}
			return nil
		})
		require.NoError(t, command.Process.Kill())
		require.Error(t, waitForExit())
		require.NoError(t, f.targetControl.Control.ClearFaults(t.Context()))
	}
	var report storemove.PromotionReport
	killWhileFrozen()
	require.NoError(t, runCommand(f.newPromoteCommand("--abort"), &report))
	f.waitUntil(func() error {
		_, err := f.recordState("shop")
		return err
	})
	last := f.insertRows("shop", 1)

	killWhileFrozen()
	require.NoError(t, runCommand(f.newPromoteCommand("--force"), &report))
	f.restartOnTarget()
	f.requireRestore(last, "shop")
	require.Equal(t, last.Txid+1, f.insertRows("shop", 1).Txid)
}

func TestRetireWaitsForALostBucketAndEndsItsNodes(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1, OnExit: ignoreExit})
	require.NoError(t, f.Stores[0].Kill())
	waitForExit := f.startProcess(f.newCommand(f.Info.Store, "cluster", "retire", "--force"))
	require.NoError(t, f.Stores[0].Restart(t.Context()))
	require.NoError(t, waitForExit())
	f.waitUntil(func() error {
		if f.Nodes[0].IsRunning() {
			return errors.New("the node still runs")
		}
		return nil
	})
	require.Contains(t, f.Nodes[0].ReadLogTail(4096), "the bucket is retired")
}

func TestDevelopmentClusterChangesItsPortsButNotToAForeignStore(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("shop")
	require.NoError(t, f.Stop())
	_, err := devcluster.Start(t.Context(), devcluster.Options{
		Binary: clustertest.BuildBinary(t), Directory: f.Directory, StoreURL: f.target.URL, StoreCredentials: f.target.Credentials,
		StoreChanges: storechange.Handler{},
	})
	require.ErrorContains(t, err, "cannot change to this store")

	// A saved port of 0 gives the emulator a new one, as --port does, but one that is certain to be free.
	formerURL, path := f.Info.Store.URL, filepath.Join(f.Directory, "definition.json")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, regexp.MustCompile(`("shard_ports":\s*\[\s*)\d+`).ReplaceAll(content, []byte("${1}0")), 0o600))
	f.startCluster(devcluster.Options{Directory: f.Directory})
	require.NotEqual(t, formerURL, f.Info.Store.URL)
	f.insertRows("shop", 1)
}
