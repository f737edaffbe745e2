package register_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/testsupport/testenv"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

// TestSwapOnProfileS3 logs the simulated latency and the requests of 100 changes, or of BILBERRY_REGISTER_SWAPS.
func TestSwapOnProfileS3(t *testing.T) {
	swapCount := int(testenv.ReadUint(t, "BILBERRY_REGISTER_SWAPS", 100))
	synctest.Test(t, func(t *testing.T) {
		client := emulatortest.OpenInProcessClient(t, emulatortest.StartInProcess(t, emulator.InProcessOptions{}), objectstore.Options{})
		value, data := register.Value{}, string(make([]byte, 16<<10))
		var latencies []time.Duration
		for range swapCount {
			start := time.Now()
			value = swapValue(t, client, value, data)
			latencies = append(latencies, time.Since(start))
		}
		require.EqualValues(t, swapCount, requireData(t, client, data).Revision)
		slices.Sort(latencies)
		t.Logf("p50 %s, p99 %s, requests %v", latencies[swapCount/2], latencies[swapCount*99/100], client.Stats().Requests)
	})
}
