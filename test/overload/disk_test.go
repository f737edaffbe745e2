//go:build linux

package overload_test

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
)

const (
	diskBytes = 2 << 30
	// reserveBytes is the default of min_free_disk_bytes.
	reserveBytes = 512 << 20
	fillTimeout  = 2 * time.Minute
)

// measureDisks is measureNeighbors, and checks that overload used the disk but not its reserve.
func (f *fixture) measureDisks(overload func()) {
	minFreeBytes := int64(math.MaxInt64)
	stopSampling := f.startSampling(10*time.Millisecond, func() {
		for _, node := range f.Cluster.Nodes {
			minFreeBytes = min(minFreeBytes, readFreeBytes(f.t, node.DataDir))
		}
	})
	f.measureNeighbors(overload)
	stopSampling()
	f.checkAtLeast("least free space in MiB", float64(minFreeBytes>>20), reserveBytes>>20)
	f.checkAtLeast("most used space in MiB", float64((diskBytes-minFreeBytes)>>20), diskBytes/8>>20)
}

// TestForks asks for 100 forks of 100 MB with one owner token, on three disks of 2 GiB.
func TestForks(t *testing.T) {
	const forkCount = 100
	f := startFixture(t, clusterOptions{diskBytes: diskBytes})
	source := f.importOffenders(1, 100e6, adminapi.AccessOwner)[0]
	histories := []measure.History{{Tenant: source.name}}
	f.measureDisks(func() {
		ctx, cancel := context.WithTimeout(t.Context(), fillTimeout)
		defer cancel()
		tally, outcomes := newOutcomeTally(), make([]outcome, forkCount)
		f.runConcurrently(forkCount, forkCount, func(index int) {
			outcomes[index] = tally.recordRequest(func() outcome {
				return source.sendRequest(ctx, http.MethodPost, "/v1/tenants/"+source.name+"/fork",
					fmt.Appendf(nil, `{"name":"fork-%d"}`, index), 0)
			})
		})
		time.Sleep(loadDuration / 2) // Each fork now takes its own snapshot.
		f.checkOutcomes(tally)
		f.checkAtLeast("forks created", tally.countOutcomes(outcomeSuccess), 1)
		f.checkAtLeast("forks refused", forkCount-tally.countOutcomes(outcomeSuccess), 1)
		for index, result := range outcomes {
			if result.code == outcomeSuccess && len(histories) < 4 {
				histories = append(histories, measure.History{Tenant: fmt.Sprintf("fork-%d", index)})
			}
		}
	})
	f.checkExactRestores(histories...)
}

// TestUnboundedStatements repeats statements that write until they are stopped.
func TestUnboundedStatements(t *testing.T) {
	insertion := generateSeries(1e15) + "INSERT INTO items SELECT NULL, value, zeroblob(100000) FROM series"
	for _, scenario := range []struct {
		name, sql   string
		tenantCount int
	}{
		{"insert", insertion, 1},
		{"eight_tenants", insertion, 8},
		{"temporary_files", generateSeries(1e15) + "SELECT value, zeroblob(100000) FROM series ORDER BY random()", 4},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			f := startFixture(t, clusterOptions{diskBytes: diskBytes})
			offenders := f.importOffenders(scenario.tenantCount, 1e6, adminapi.AccessReadWrite)
			f.measureDisks(func() {
				tally := f.runClients(len(offenders), loadDuration, func(ctx context.Context, index int) outcome {
					return offenders[index].executeSQL(ctx, scenario.sql)
				})
				// The time until these errors is that of the writes.
				limitCodes := []string{"SQLITE_FULL", "backlog_full", "quota_exceeded"}
				f.checkOutcomes(tally, limitCodes...)
				f.checkAtLeast("statements stopped", tally.countOutcomes(limitCodes...), 1)
			})
			f.checkStatement(offenders[0], 5*time.Second, "INSERT INTO items VALUES (NULL, 1, 'text')")
			f.checkExactRestores(measure.History{Tenant: offenders[0].name})
		})
	}
}

// fillDisk inserts rows of 4 MB into tables, and then of 1 MB, until each size has been refused for two seconds.
func (f *fixture) fillDisk(tenant offender, tables ...string) (rowCount int64) {
	const refusalCount = int(2 * time.Second / retryDelay)
	ctx, cancel := context.WithTimeout(f.t.Context(), fillTimeout)
	defer cancel()
	tally := newOutcomeTally()
	for _, rowBytes := range []int{4e6, 1e6} {
		for failureCount := 0; failureCount < refusalCount && ctx.Err() == nil; {
			sql := fmt.Sprintf("INSERT INTO %s VALUES (randomblob(%d))", tables[rowCount%int64(len(tables))], rowBytes)
			if tally.recordRequest(func() outcome { return tenant.executeSQL(ctx, sql) }).code == outcomeSuccess {
				rowCount, failureCount = rowCount+1, 0
			} else {
				failureCount++
				contextutil.Sleep(ctx, retryDelay)
			}
		}
	}
	f.checkOutcomes(tally, "SQLITE_FULL")
	f.checkFigure(ctx.Err() == nil, "rows inserted until the limit: %d, error %v", rowCount, ctx.Err())
	return rowCount
}

// TestTenantAtDiskLimit grows a tenant until it is refused, and then frees its space in each possible way.
func TestTenantAtDiskLimit(t *testing.T) {
	const statementTimeout, releaseTimeout = 10 * time.Second, 30 * time.Second
	f := startFixture(t, clusterOptions{diskBytes: diskBytes})
	tenant := f.importOffenders(1, 1e6, adminapi.AccessReadWrite)[0]
	for _, table := range []string{"deleted", "dropped"} {
		require.Equal(t, outcomeSuccess, tenant.executeSQL(t.Context(), "CREATE TABLE "+table+" (content BLOB)").code)
	}
	f.measureDisks(func() {
		rowCount := f.fillDisk(tenant, "deleted", "dropped")
		f.checkCall("count the acknowledged rows", statementTimeout, func(ctx context.Context) error {
			result, err := f.Nodes[0].ExecuteSQL(ctx, tenant.name, "SELECT (SELECT count(*) FROM deleted) + (SELECT count(*) FROM dropped)")
			if err == nil && result.Rows[0][0] != rowCount {
				err = fmt.Errorf("row count is %v, expected %d", result.Rows[0][0], rowCount)
			}
			return err
		})
		f.checkStatement(tenant, statementTimeout, "DELETE FROM deleted WHERE rowid % 2 = 0")
		f.checkStatement(tenant, statementTimeout, "DROP TABLE dropped")
		f.checkExactRestores(measure.History{Tenant: tenant.name})

		status, err := f.Nodes[0].GetStatus(t.Context(), tenant.name)
		require.NoError(t, err)
		expectedFreeBytes := readFreeBytes(t, f.node.DataDir) + status.SizeBytes*9/10
		name := fmt.Sprintf("delete the tenant and free its %d MB", status.SizeBytes/1e6)
		f.checkCall(name, releaseTimeout, func(ctx context.Context) error {
			_, err := f.Nodes[0].DeleteTenant(ctx, tenant.name)
			for err == nil && readFreeBytes(t, f.node.DataDir) < expectedFreeBytes {
				contextutil.Sleep(ctx, retryDelay)
				err = ctx.Err()
			}
			return err
		})
	})
}
