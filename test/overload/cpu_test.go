//go:build linux

package overload_test

import (
	"context"
	"testing"
	"time"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/tools/bench/process"
)

// TestScans has 512 clients run statements that need only the CPU.
func TestScans(t *testing.T) {
	// duration exceeds query_timeout, so that the outcome of a statement that waits is seen.
	const clientCount, duration = 512, 35 * time.Second
	const scan = "SELECT count(*) FROM items WHERE body LIKE '%absent text%'"
	for _, scenario := range []struct {
		name, sql       string
		tenantCount     int
		sizeBytes       int64
		minSuccessCount float64
	}{
		{"four_tenants", scan, 4, 50e6, 1},
		{"many_tenants", scan, 64, 4e6, 1},
		{"endless", generateSeries(1e15) + "SELECT count(*) FROM series", 4, 1e6, 0},
		{"sorts", "SELECT sum(length(body)) FROM (SELECT body FROM items ORDER BY random() LIMIT 1000000)", 4, 20e6, 1},
		// SQLite does not check for an interrupt during one LIKE.
		{"one_instruction", "SELECT printf('%.*c', 2000000, 'a') LIKE '%' || printf('%.*c', 40000, 'a') || 'b'", 4, 1e6, 0},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			f := startFixture(t, clusterOptions{})
			offenders := f.importOffenders(scenario.tenantCount, scenario.sizeBytes, adminapi.AccessReadOnly)
			f.measureNeighbors(func() {
				startCPUSeconds, _ := process.ReadCPUSeconds(f.node.PID())
				tally := f.runClients(clientCount, duration, func(ctx context.Context, index int) outcome {
					return offenders[index%len(offenders)].executeSQL(ctx, scenario.sql)
				})
				endCPUSeconds, _ := process.ReadCPUSeconds(f.node.PID()) // It is zero for a node that was killed.
				f.checkOutcomes(tally, "SQLITE_INTERRUPT", "SQLITE_NOMEM")
				f.checkAtLeast("completed statements", tally.countOutcomes(outcomeSuccess), scenario.minSuccessCount)
				f.checkAtLeast("cores used by the node", (endCPUSeconds-startCPUSeconds)/duration.Seconds(), 0.9)
			})
			f.checkStatement(offenders[0], 2*time.Second, scan)
		})
	}
}

// TestShortRequests has 2,000 clients of one tenant send statements that are too short to need a slot.
func TestShortRequests(t *testing.T) {
	const clientCount = 2000
	for name, sql := range map[string]string{
		"reads":  "SELECT sum(length(body)) FROM (SELECT body FROM items LIMIT 500)",
		"writes": "REPLACE INTO items VALUES (-1 - abs(random() % 1000), 0, hex(randomblob(200)))",
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, clusterOptions{})
			offender := f.importOffenders(1, 1e6, adminapi.AccessReadWrite)[0]
			f.measureNeighbors(func() {
				tally := f.runClients(clientCount, loadDuration, func(ctx context.Context, _ int) outcome {
					return offender.executeSQL(ctx, sql)
				})
				f.checkOutcomes(tally)
				f.checkAtLeast("completed statements", tally.countOutcomes(outcomeSuccess), clientCount)
			})
		})
	}
}
