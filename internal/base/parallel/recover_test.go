package parallel_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/parallel"
)

func TestPanicInAGoroutineIsAnError(t *testing.T) {
	require.ErrorContains(t, parallel.ForEach(t.Context(), []int{1}, 1, func(context.Context, int) error { panic("defect") }), "defect")
	_, err := parallel.Start(func() (int, error) { panic("defect") })()
	require.ErrorContains(t, err, "defect")
	err = nil
	for _, err = range parallel.Map(t.Context(), parallel.FromSlice([]int{1}), parallel.Window[int]{Capacity: 1},
		func(context.Context, int) (int, error) { panic("defect") }) {
		continue
	}
	require.ErrorContains(t, err, "defect")
}
