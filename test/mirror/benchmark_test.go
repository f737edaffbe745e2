package mirror_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

const (
	benchmarkTenantCount = 2000
	clientCount          = 256
)

// BenchmarkRecovery measures from the start of `cluster recover` until every tenant has
// acknowledged a write, on three new nodes and a store with the latency of S3. Run it with -benchtime 1x.
func BenchmarkRecovery(b *testing.B) {
	original, target := startStores(b, emulator.ProfileNone, 1)[0], startStores(b, emulator.ProfileS3, 2)[1]
	f := startFixtureWithTarget(b, devcluster.Options{StoreURL: original.URL, StoreCredentials: original.Credentials}, target)
	var names []string
	for index := range benchmarkTenantCount {
		names = append(names, fmt.Sprintf("tenant-%d", index))
	}
	require.NoError(b, parallel.ForEach(b.Context(), names, 16, func(ctx context.Context, name string) error {
		_, err := f.tryCreateTenant(name)
		if err == nil {
			_, err = f.admin.ExecuteSQL(ctx, name, "INSERT INTO items VALUES (randomblob(100000))")
		}
		return err
	}))
	require.NoError(b, parallel.ForEach(b.Context(), names, 64, func(ctx context.Context, name string) error {
		_, err := f.admin.SyncTenant(ctx, name)
		if err == nil {
			_, err = f.admin.CompactTenant(ctx, name)
		}
		return err
	}))
	startTime := time.Now()
	require.Empty(b, f.mirrorOnce().Tenants)
	b.ReportMetric(time.Since(startTime).Seconds(), "first-pass-s")
	f.destroyCluster()

	startTime = time.Now()
	require.Len(b, f.recoverTarget().Tenants, benchmarkTenantCount)
	b.ReportMetric(time.Since(startTime).Seconds(), "recovered-s")
	f.startRecoveredCluster(3, nil)
	b.ReportMetric(time.Since(startTime).Seconds(), "nodes-ready-s")
	ctx, cancel := context.WithTimeout(b.Context(), waitTimeout)
	defer cancel()
	require.NoError(b, parallel.ForEach(ctx, names, clientCount, func(ctx context.Context, name string) error {
		for {
			result, err := f.admin.ExecuteSQL(ctx, name, "INSERT INTO items SELECT length(payload) FROM items WHERE rowid = 1 RETURNING payload")
			if err == nil && len(result.Rows) != 1 {
				return fmt.Errorf("tenant %s has lost its row", name)
			}
			if err == nil || !contextutil.Sleep(ctx, 100*time.Millisecond) {
				return err
			}
		}
	}))
	b.ReportMetric(time.Since(startTime).Seconds(), "all-written-s")
}
