package parallel

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestMapKeepsOrderWithinItsWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inputs, start := []int{4, 3, 2, 1, 9, 1}, time.Now()
		var runningWeight atomic.Int64
		var outputs []int
		window := Window[int]{Capacity: 10, Weigh: func(input int) int { return input }}
		for output, err := range Map(t.Context(), FromSlice(inputs), window, func(_ context.Context, input int) (int, error) {
			assert.LessOrEqual(t, runningWeight.Add(int64(input)), int64(10))
			defer runningWeight.Add(-int64(input))
			time.Sleep(time.Duration(input) * time.Second)
			return input, nil
		}) {
			require.NoError(t, err)
			outputs = append(outputs, output)
		}
		require.Equal(t, inputs, outputs)
		require.Equal(t, 13*time.Second, time.Since(start))
	})
}

func TestMapCancelsAndAwaitsRunningCallsAfterAnError(t *testing.T) {
	expected := errors.New("injected")
	var cancelledCount atomic.Int64
	var yielded []error
	for _, err := range Map(t.Context(), FromSlice([]int{0, 1, 2, 3, 4}), Window[int]{Capacity: 3}, func(ctx context.Context, input int) (int, error) {
		if input == 0 {
			return 0, expected
		}
		<-ctx.Done()
		cancelledCount.Add(1)
		return 0, ctx.Err()
	}) {
		yielded = append(yielded, err)
	}
	require.Equal(t, []error{expected}, yielded)
	require.EqualValues(t, 2, cancelledCount.Load())
}
