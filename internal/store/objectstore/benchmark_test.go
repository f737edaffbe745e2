package objectstore_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

// measureCalls runs call b.N times and reports the latency percentiles.
func measureCalls(b *testing.B, concurrency int, call func(index int) error) {
	latencies := make([]float64, b.N)
	var group errgroup.Group
	group.SetLimit(concurrency)
	b.ResetTimer()
	for index := range b.N {
		group.Go(func() error {
			start := time.Now()
			defer func() { latencies[index] = time.Since(start).Seconds() * 1000 }()
			return call(index)
		})
	}
	require.NoError(b, group.Wait())
	b.StopTimer()
	slices.Sort(latencies)
	for unit, perMille := range map[string]int{"p50-ms": 500, "p99-ms": 990, "p99.9-ms": 999} {
		b.ReportMetric(latencies[b.N*perMille/1000], unit)
	}
}

func BenchmarkThroughput(b *testing.B) {
	for _, size := range []int{4 << 10, 8 << 20} {
		for _, concurrency := range []int{1, 16} {
			data, name := generateBytes(size), fmt.Sprintf("size=%d/concurrency=%d", size, concurrency)
			b.Run(name+"/put", func(b *testing.B) {
				_, client := startEmulator(b)
				b.SetBytes(int64(size))
				measureCalls(b, concurrency, func(index int) error {
					_, err := client.Put(b.Context(), strconv.Itoa(index), data, objectstore.PutOptions{})
					return err
				})
			})
			b.Run(name+"/read", func(b *testing.B) {
				_, client := startEmulator(b)
				putObject(b, client, "key", data)
				buffers := make(chan []byte, concurrency)
				for range concurrency {
					buffers <- slices.Clone(data)
				}
				b.SetBytes(int64(size))
				measureCalls(b, concurrency, func(int) error {
					buffer := <-buffers
					defer func() { buffers <- buffer }()
					return client.ReadRange(b.Context(), "key", 0, buffer)
				})
			})
		}
	}
}

func BenchmarkHedgedPut(b *testing.B) {
	for _, hedgeAfter := range []time.Duration{0, 100 * time.Millisecond, 150 * time.Millisecond, 250 * time.Millisecond} {
		b.Run(hedgeAfter.String(), func(b *testing.B) {
			client := emulatortest.Start(b, emulator.ProfileS3, 1).OpenClient(b, objectstore.Options{})
			data := generateBytes(4 << 10)
			measureCalls(b, 100, func(index int) error {
				_, err := client.Put(b.Context(), strconv.Itoa(index), data, objectstore.PutOptions{IfAbsent: true, HedgeAfter: hedgeAfter})
				return err
			})
			for _, method := range []string{objectstore.MethodPut, objectstore.MethodGet} {
				b.ReportMetric(float64(client.Stats().Requests[method])/float64(b.N), method+"/op")
			}
		})
	}
}
