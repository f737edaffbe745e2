package undo

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAttemptLimitBoundsTheRowsWritten(t *testing.T) {
	for rowCount, expected := range map[int64]int64{0: 1000, 1010: 1000, 3000: 666, 1_000_000: 8} {
		require.Equal(t, expected, computeAttemptLimit(rowCount), rowCount)
	}
}
