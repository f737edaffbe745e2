//go:build linux

package overload_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// failoverTimeout is the default of failover_timeout.
const failoverTimeout = 10 * time.Second

// checkBackedUpCommit retries, through the second node, until tenant has published a new commit.
func (f *fixture) checkBackedUpCommit(name, tenant string, timeout time.Duration) {
	const waitTimeout = 3 * time.Minute
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	var writableSeconds float64
	_, err := backoff.Retry(ctx, func() (adminapi.TenantStatus, error) {
		const sql = "UPDATE items SET score = random() WHERE id = (SELECT min(id) FROM items)"
		if _, err := f.Nodes[1].ExecuteSQL(ctx, tenant, sql); err != nil {
			return adminapi.TenantStatus{}, err
		}
		writableSeconds = time.Since(startTime).Seconds()
		return f.Nodes[1].SyncTenant(ctx, tenant)
	}, backoff.WithBackOff(backoff.NewConstantBackOff(retryDelay)))
	duration := time.Since(startTime)
	f.checkFigure(err == nil && duration < timeout, "%s: %s is writable after %.1f s and backed up after %.1f s (below %g), error %v",
		name, tenant, writableSeconds, duration.Seconds(), timeout.Seconds(), err)
}

// TestSlowStore adds 2 s to every request to the store.
func TestSlowStore(t *testing.T) {
	const storeDelay, completionTimeout = 2 * time.Second, 2 * time.Minute
	for _, scenario := range []struct {
		name        string
		changeOwner func(f *fixture, tenant string)
	}{
		{"move", func(f *fixture, tenant string) {
			f.checkCall("move", completionTimeout, func(ctx context.Context) error {
				_, err := f.Nodes[0].MoveTenant(ctx, tenant, f.Nodes[1].ID)
				return err
			})
		}},
		{"failover", func(f *fixture, tenant string) {
			require.NoError(f.t, f.node.Kill())
			f.checkBackedUpCommit("failover", tenant, completionTimeout)
		}},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			f := startFixture(t, clusterOptions{})
			tenants := f.importTenants("tenant", 3, 20e6, 20)
			running := f.startLoad(f.Service, tenants...)
			require.NoError(t, f.SetStoreFaults(t.Context(),
				emulator.Rule{Fault: emulator.FaultSlowStream, DelayMilliseconds: float64(storeDelay.Milliseconds())}))
			time.Sleep(3 * storeDelay)
			status, err := f.Nodes[0].GetStatus(t.Context(), tenants[0].Name)
			require.NoError(t, err)
			f.checkAtLeast("lag with the slow store in s", status.LagSeconds, storeDelay.Seconds())

			scenario.changeOwner(f, tenants[0].Name)
			status, err = f.Nodes[1].GetStatus(t.Context(), tenants[0].Name)
			f.checkFigure(err == nil && status.Owner != f.node.ID, "owner: %s, error %v", status.Owner, err)
			require.NoError(t, f.SetStoreFaults(t.Context()))
			histories, _ := running.finishLoad(t.Context())
			f.checkExactRestores(histories...)
		})
	}
}

// writeBacklog commits backlogBytes of random pages, which leave a small database.
func (f *fixture) writeBacklog(tenant offender, backlogBytes int) {
	const rowBytes, rowCount, clientCount = 4_000_000, 16, 2
	tally := newOutcomeTally()
	f.runConcurrently(backlogBytes/rowBytes, clientCount, func(index int) {
		sql := fmt.Sprintf("REPLACE INTO items VALUES (%d, 0, randomblob(%d))", -1-index%rowCount, rowBytes)
		tally.recordRequest(func() outcome { return tenant.executeSQL(f.t.Context(), sql) })
	})
	f.checkOutcomes(tally)
	f.checkAtLeast("backlog in MB", tally.countOutcomes(outcomeSuccess)*rowBytes/1e6, float64(backlogBytes)/1e6)
}

// TestLargeBacklog ends a store outage in which one tenant has committed 2.7 GB and a tiny one little.
func TestLargeBacklog(t *testing.T) {
	const backlogBytes, maxDelay = 2_700_000_000, 10 * time.Second
	for _, scenario := range []struct {
		name     string
		stopNode func(*fixture) error
		timeout  time.Duration
	}{
		{"same_node", func(*fixture) error { return nil }, maxDelay},
		{"restart", func(f *fixture) error { return errors.Join(f.node.Kill(), f.node.Start()) }, maxDelay},
		{"failover", func(f *fixture) error { return f.node.Kill() }, failoverTimeout + maxDelay},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			f := startFixture(t, clusterOptions{})
			large, tiny := f.importOffenders(1, 1e6, adminapi.AccessReadWrite)[0], f.importTenant("tiny", 1e5, 20)
			running := f.startLoad(f.Service, tiny)
			require.NoError(t, f.SetStoreFaults(t.Context(), emulator.Rule{Fault: emulator.FaultUnavailable}))
			f.writeBacklog(large, backlogBytes)
			status, err := f.Nodes[0].GetStatus(t.Context(), large.name)
			require.NoError(t, err)
			require.Zero(t, status.BackupTxid)

			require.NoError(t, scenario.stopNode(f))
			require.NoError(t, f.SetStoreFaults(t.Context()))
			f.checkBackedUpCommit("after the outage", tiny.Name, scenario.timeout)
			f.checkBackedUpCommit("after that", large.name, 3*time.Minute)
			recovered, err := f.Nodes[1].GetStatus(t.Context(), large.name)
			f.checkFigure(err == nil && recovered.BackupTxid > status.CommitTxid, "published txid of %s: %d (above %d), error %v",
				large.name, recovered.BackupTxid, status.CommitTxid, err)
			histories, _ := running.finishLoad(t.Context())
			f.checkExactRestores(append(histories, measure.History{Tenant: large.name})...)
		})
	}
}
