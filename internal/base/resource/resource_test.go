package resource

import (
	"fmt"
	"sync"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
)

func growUntilRefused(reservation *Reservation) int64 {
	for {
		if reservation.Grow(1) != nil {
			return reservation.GetAmount()
		}
	}
}

func TestOwnerIsLimitedToItsShare(t *testing.T) {
	pool := NewPool(Memory, 1024)
	first := pool.NewReservation("a")
	assert.EqualValues(t, 512, growUntilRefused(first))

	_, err := pool.Reserve("a", 1)
	require.ErrorIs(t, err, ErrExhausted)
	assert.Equal(t, failure.RateLimited, failure.CodeOf(err))
	assert.ErrorContains(t, err, "memory: 1 more bytes are needed, but 512 of a share of 512 are in use")
	assert.EqualValues(t, 256, growUntilRefused(pool.NewReservation("b")))
	assert.EqualValues(t, 256, growUntilRefused(pool.NewReservation(Node)))

	first.Release()
	first.Release()
	assert.Equal(t, Usage{Name: "memory", Capacity: 1024, Reserved: 512, RefusedCount: 4}, pool.GetUsage())
}

func TestLargeOwnersLeaveHeadroomForSmallOwners(t *testing.T) {
	pool := NewPool(Memory, 1024)
	for index := range 20 {
		growUntilRefused(pool.NewReservation(Owner(fmt.Sprint(index))))
	}
	_, err := pool.Reserve("small", 4)
	require.NoError(t, err)
}

func TestReservationAboveItsShareCanShrink(t *testing.T) {
	pool := NewPool(Disk, 100)
	reservation := pool.NewReservation("a")
	reservation.ForceResize(200)
	require.Error(t, reservation.Resize(201))
	require.NoError(t, reservation.Resize(150))
	reservation.Shrink(1000)
	assert.Zero(t, pool.GetUsage().Reserved)
	assert.Empty(t, pool.totals)
}

func TestConcurrentReservationsStayWithinCapacity(t *testing.T) {
	pool := NewPool(Connections, 100)
	var workers sync.WaitGroup
	for index := range 200 {
		workers.Go(func() { growUntilRefused(pool.NewReservation(Owner(fmt.Sprint(index)))) })
	}
	workers.Wait()
	assert.EqualValues(t, 100, pool.GetUsage().Reserved)
}

func TestZeroAccountLimitsNothing(t *testing.T) {
	reservation, err := Account{}.Memory.Reserve("a", 1<<60)
	require.NoError(t, err)
	reservation.Release()
	assert.Empty(t, Account{}.ListUsage())
}

func TestCapacitiesKeepInjectedValues(t *testing.T) {
	capacities := Capacities{MemoryBytes: 1 << 30}.ApplyDefaults()
	assert.EqualValues(t, 1<<30, capacities.MemoryBytes)
	assert.Positive(t, capacities.CPUs)
	assert.Positive(t, capacities.Descriptors)
}

func TestMemoryLimitIsTheLowestReported(t *testing.T) {
	unlimited := func() (uint64, error) { return 0, memlimit.ErrNoLimit }
	assert.EqualValues(t, 5, findLowestLimit(memlimit.Limit(9), memlimit.Limit(5)))
	assert.EqualValues(t, 9, findLowestLimit(unlimited, memlimit.Limit(9)))
	assert.EqualValues(t, fallbackMemoryBytes, findLowestLimit(unlimited))
}

func BenchmarkReserveAndRelease(b *testing.B) {
	reservation := NewPool(Memory, 1<<30).NewReservation("tenant")
	for b.Loop() {
		_ = reservation.Grow(4096)
		reservation.Release()
	}
}
