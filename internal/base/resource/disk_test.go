package resource

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
)

func newDiskPool(free *int64, floor int64) *Pool {
	return NewMeteredPool(Disk, Meter{ReadFree: func() (int64, error) { return *free, nil }, Floor: floor})
}

func TestEachPriorityLeavesRoomForTheNext(t *testing.T) {
	pool := newDiskPool(new(int64(6400)), 0)
	reservation := pool.NewReservation("a")
	for priority, expected := range []int64{Normal: 6000, Elevated: 6200, High: 6300} {
		require.NoError(t, reservation.ResizeWithPriority(Priority(priority), expected))
		require.ErrorIs(t, reservation.GrowWithPriority(Priority(priority), 1), ErrExhausted)
	}
	deletion := pool.NewReservation("a")
	require.NoError(t, deletion.ResizeWithPriority(Critical, 50))
	require.ErrorIs(t, deletion.GrowWithPriority(Critical, 1), ErrExhausted)
}

func TestOnlyCriticalWorkUsesTheFloor(t *testing.T) {
	reservation := newDiskPool(new(int64(50)), 400).NewReservation("a")
	require.Error(t, reservation.GrowWithPriority(High, 1))
	require.NoError(t, reservation.GrowWithPriority(Critical, 50))
	require.Error(t, reservation.GrowWithPriority(Critical, 1))
}

func TestWrittenBytesCountOnce(t *testing.T) {
	free := int64(1000)
	pool := newDiskPool(&free, 0)
	reservation, err := pool.Reserve(Node, 600)
	require.NoError(t, err)
	free -= 500
	reservation.AddWritten(500)
	assert.EqualValues(t, 400, growUntilRefused(pool.NewReservation(Node)))

	reservation.Release() // The 500 bytes stay on the disk.
	assert.EqualValues(t, 100, growUntilRefused(pool.NewReservation(Node)))
}

func TestWriteDuringAMeasurementIsNotTakenForFreeSpace(t *testing.T) {
	duringMeasurement := func() {}
	pool := NewMeteredPool(Disk, Meter{ReadFree: func() (int64, error) {
		duringMeasurement()
		return 1000, nil
	}})
	reservation, err := pool.Reserve(Node, 600)
	require.NoError(t, err)
	duringMeasurement = reservation.Release
	_, err = pool.Reserve(Node, 401)
	require.ErrorIs(t, err, ErrExhausted)
}

func TestFilesAreRefusedBeforeTheyReachTheFloor(t *testing.T) {
	const capacityBytes, floorBytes = 40 << 20, 8 << 20
	disk := memfs.NewDisk(capacityBytes)
	process := disk.NewProcess(nil)
	pool := NewMeteredPool(Disk, Meter{ReadFree: func() (int64, error) { return process.ReadFreeBytes("/") }, Floor: floorBytes})
	file, err := NewFS(process, pool.NewReservation("a"), Normal).OpenFile("/upload", os.O_RDWR|os.O_CREATE)
	for chunk := make([]byte, 64<<10); err == nil; {
		_, err = file.Write(chunk)
	}
	require.ErrorIs(t, err, ErrExhausted)
	assert.InDelta(t, 25<<20, disk.UsedBytes(), 1<<20)
}

func TestScratchFileIsReservedUntilItIsClosed(t *testing.T) {
	pool := NewPool(Disk, 32<<20)
	files := ScratchFS{FS: memfs.NewDisk(0).NewProcess(nil), Pool: pool, Owner: "backup"}
	file, err := vfs.CreateUnlinkedFile(files, "/", "spill-")
	require.NoError(t, err)
	require.NoError(t, file.Allocate(vfs.ExtendSize, 0, 20<<20))
	require.ErrorIs(t, file.Allocate(vfs.ExtendSize, 0, 40<<20), ErrExhausted)
	require.NoError(t, file.Close())
	assert.Zero(t, pool.GetUsage().Reserved)
}

func TestRefusedAllocationTakesNoSpace(t *testing.T) {
	pool, disk := NewPool(Disk, 32<<20), memfs.NewDisk(0)
	file, err := vfs.CreateUnlinkedFile(ScratchFS{FS: disk.NewProcess(nil), Pool: pool, Owner: "backup"}, "/", "output-")
	require.NoError(t, err)
	require.ErrorIs(t, file.Allocate(vfs.ExtendSize, 0, 40<<20), ErrExhausted)
	assert.Zero(t, pool.GetUsage().Reserved)
	assert.Zero(t, disk.UsedBytes())
}

func TestLargeOwnersLeaveRoomForAnUnreservedLogFile(t *testing.T) {
	free := int64(2048)
	pool := newDiskPool(&free, 512)
	reservations := []*Reservation{pool.NewReservation("a"), pool.NewReservation("b"), pool.NewReservation("c")}
	for index := range 3 * 2048 {
		_ = reservations[index%3].GrowWithPriority(High, 1)
	}
	free -= 128
	require.NoError(t, pool.NewReservation("neighbor").GrowWithPriority(Elevated, 10))
}
