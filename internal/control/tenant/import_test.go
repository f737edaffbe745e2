package tenant

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/resource"
)

func TestConcurrentImportsFitTheMemoryThatTheyCanUse(t *testing.T) {
	const heapBytes = 256 << 20
	for _, test := range []struct {
		format                adminapi.ImportFormat
		uploadBytes, capacity int64
		expectedCount         int
	}{
		{adminapi.FormatDump, 120 << 20, 400 << 20, 1},
		{adminapi.FormatDump, 60 << 30, 16 << 30, 6},
		{adminapi.FormatDatabase, 60 << 30, 16 << 30, 32},
	} {
		pool, count := resource.NewPool(resource.Memory, test.capacity), 0
		for ; ; count++ {
			amount := computeImportReservation(test.format, test.uploadBytes, heapBytes, test.capacity)
			if _, err := pool.Reserve(creationShare, amount); err != nil {
				break
			}
		}
		require.Equal(t, test.expectedCount, count, test)
	}
}
