package emulator

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestS3ProfileHasTheDocumentedPercentiles(t *testing.T) {
	for distribution, millisecondsByQuantile := range map[latencyDistribution]map[float64]float64{
		profiles[ProfileS3].writeLatency: {0.5: 70, 0.99: 200, 0.999: 1000},
		profiles[ProfileS3].readLatency:  {0.5: 30, 0.99: 90},
	} {
		random, samples := rand.New(rand.NewPCG(1, 1)), make([]time.Duration, 500_000)
		for index := range samples {
			samples[index] = distribution.computeLatency(random.NormFloat64())
		}
		slices.Sort(samples)
		for quantile, expected := range millisecondsByQuantile {
			assert.InEpsilon(t, expected, samples[int(quantile*float64(len(samples)))].Seconds()*1000, 0.08)
		}
	}
}

func TestPacedTransferCoversEveryByteInTheGivenDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, size := range []int64{0, 3, 45_000_001} {
			start, end := time.Now(), int64(0)
			require.NoError(t, paceTransfer(t.Context(), size, time.Second, func(offset, length int64) error {
				assert.Equal(t, end, offset)
				end += length
				return nil
			}))
			assert.Equal(t, size, end)
			assert.WithinDuration(t, start.Add(time.Second), time.Now(), time.Microsecond)
		}
	})
}

func TestRequestLimitsApplyPerPrefixAndSecond(t *testing.T) {
	server, now := &service{}, time.Now()
	countAllowed := func(method, key string) (count int) {
		request := exchange{server: server, method: method, bucket: "bucket", key: key}
		for range 10_000 {
			if server.limiter.allowRequest(request.getPartition(), 1, now) {
				count++
			}
		}
		return count
	}
	assert.Equal(t, 3500, countAllowed("PUT", "a/b/1"))
	assert.Equal(t, 5500, countAllowed("GET", "a/b/1"))
	assert.Zero(t, countAllowed("DELETE", "a/b/2"))
	assert.Equal(t, 3500, countAllowed("PUT", "a/c/1"))
	assert.True(t, server.limiter.allowRequest(partition{"batch", true}, 3000, now))
	assert.False(t, server.limiter.allowRequest(partition{"batch", true}, 1000, now))
	now = now.Add(time.Second)
	assert.Equal(t, 3500, countAllowed("PUT", "a/b/1"))
	server.options.PartitionDepth = 1
	assert.Equal(t, 3500, countAllowed("PUT", "a/b/1")+countAllowed("PUT", "a/c/1"))
	server.limiter.shardCount = 10
	assert.Equal(t, 350, countAllowed("PUT", "b/1"))
	assert.Equal(t, 550, countAllowed("GET", "b/1"))
}
