package workload

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEachWorkloadBuildsItsSizeAndRecordsEvents(t *testing.T) {
	for _, definition := range List() {
		t.Run(definition.Name, func(t *testing.T) {
			t.Parallel()
			tenant, path := Tenant{Workload: definition, SizeBytes: 2e6, Seed: 1}, filepath.Join(t.TempDir(), "tenant.db")
			require.NoError(t, BuildFile(t.Context(), tenant, path))
			info, err := os.Stat(path)
			require.NoError(t, err)
			assert.InEpsilon(t, tenant.SizeBytes, info.Size(), 0.25)

			database, err := OpenDatabase(path, "PRAGMA synchronous = OFF")
			require.NoError(t, err)
			statements := NewTransactionBuilder(tenant).Build(0, 42)
			assert.Equal(t, statements, NewTransactionBuilder(tenant).Build(0, 42))
			for _, statement := range statements {
				require.NoError(t, database.ExecuteStatement(statement))
				assert.Positive(t, database.Changes(), statement.SQL)
			}
			require.NoError(t, database.Close())
			counts, err := CountEvents(path, 1)
			require.NoError(t, err)
			assert.Equal(t, EventCounts{}.AddEvents(42), counts)
		})
	}
}

func TestKeysAreSkewed(t *testing.T) {
	g, counts := newGenerator(10_000), make([]int, 10_000)
	for range 100_000 {
		counts[g.drawKey()-1]++
	}
	slices.Sort(counts)
	topCount := 0
	for _, count := range counts[9900:] {
		topCount += count
	}
	assert.InEpsilon(t, 50_000, topCount, 0.05, "draws of the most frequent 1% of keys")
}

func TestServerOffersDefinedRates(t *testing.T) {
	const duration = 300 * time.Second
	rates := map[bool]float64{}
	for _, tenant := range (Population{Seed: 1, TenantCount: 50, Workload: OLTP, RateScale: 1, SizeScale: 1}).BuildServer() {
		rates[tenant.Class == ClassBusy] += float64(len(slices.Collect(tenant.GenerateArrivals(0, duration)))) / duration.Seconds()
	}
	assert.InEpsilon(t, 2000, rates[true], 0.01)
	assert.InEpsilon(t, 515, rates[false], 0.01)
}

func TestFleetHasDefinedRateAndMedianSize(t *testing.T) {
	var totalRate float64
	var busyCount int
	var sizes []int64
	for _, tenant := range (Population{Seed: 1, TenantCount: 20_000, Workload: OLTP, RateScale: 1, SizeScale: 1}).BuildFleet() {
		totalRate += tenant.Rate + (tenant.Burst.Rate-tenant.Rate)*float64(tenant.Burst.Duration)/float64(max(1, tenant.Burst.Period))
		if sizes = append(sizes, tenant.SizeBytes); tenant.Rate == 2000 {
			busyCount++
		}
	}
	slices.Sort(sizes)
	assert.Equal(t, 200, busyCount)
	assert.InEpsilon(t, 500_000, totalRate, 0.02)
	assert.InEpsilon(t, 30e6, sizes[len(sizes)/2], 0.1)
}
