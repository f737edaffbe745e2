package resource

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBulkWorkOfManyOwnersLeavesRoomForSmallWork(t *testing.T) {
	const bulkBytes = 1 << 20
	pool := NewPool(Memory, 1<<30)
	for index := range 40 {
		allowance := pool.NewAllowance(Owner(fmt.Sprint(index)), bulkBytes)
		for allowance.Charge(100_000) == nil {
			require.LessOrEqual(t, allowance.GetUsedBytes(), int64(1<<29))
		}
	}
	before := pool.GetUsage().Reserved
	allowances := make([]Allowance, 8)
	for index := range allowances {
		allowances[index] = pool.NewAllowance("quiet", bulkBytes)
		require.NoError(t, allowances[index].Charge(bulkBytes))
	}
	require.ErrorIs(t, allowances[0].Charge(1), ErrExhausted)
	for index := range allowances {
		allowances[index].Release()
	}
	require.Equal(t, before, pool.GetUsage().Reserved)
}

func TestNewWorkIsRefusedBeforeAdvancedWork(t *testing.T) {
	pool := NewPool(Memory, 1<<30)
	advanced := pool.NewAllowance("tenant", 1<<20)
	require.NoError(t, advanced.Charge(400<<20))
	require.ErrorIs(t, new(pool.NewAllowance("tenant", 1<<20)).Charge(1), ErrExhausted)
	require.NoError(t, advanced.Charge(112<<20))
	require.ErrorIs(t, advanced.Charge(1), ErrExhausted)
}

func TestRuntimeLimitLeavesRoomForExternalMemory(t *testing.T) {
	for externalBytes, expected := range map[int64]int64{0: 3 << 30, 1 << 20: 3 << 30, 1 << 30: 2 << 30, 4 << 30: 1 << 30} {
		require.Equal(t, expected, computeRuntimeLimit(4<<30, externalBytes))
	}
}
