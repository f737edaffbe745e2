package logfile

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
)

const testDirectory = "/log"

// writeLog fsyncs frameCount frames one by one, and returns the closed log.
func writeLog(t *testing.T, disk vfs.FS, frameCount, payloadSize int) *Log {
	t.Helper()
	log, err := Open(disk, testDirectory, 0)
	require.NoError(t, err)
	for range frameCount {
		_, _, err := log.Append(bytes.Repeat([]byte{'x'}, payloadSize))
		require.NoError(t, err)
		syncLog(t, log)
	}
	require.NoError(t, log.Close())
	return log
}

// reopenLog returns the end of the log on disk, and the frames of frameSize bytes that cannot be read.
func reopenLog(t *testing.T, disk *memfs.Disk, frameSize uint64) (end uint64, damagedFrames []uint64) {
	t.Helper()
	log, err := Open(disk.NewProcess(nil), testDirectory, 0)
	require.NoError(t, err)
	defer log.Close()
	for offset := log.Start(); offset < log.End(); offset += frameSize {
		if _, err := log.ReadFrames(offset, 1); err != nil {
			require.ErrorIs(t, err, ErrCorruptFrame)
			damagedFrames = append(damagedFrames, offset/frameSize)
		}
	}
	return log.End(), damagedFrames
}

func TestFlippedByteNeverShortensTheLog(t *testing.T) {
	const frameSize = 20
	original := memfs.NewDisk(0)
	written := writeLog(t, original.NewProcess(nil), 4, frameSize-frameHeaderSize)
	for _, hasEndRecord := range []bool{true, false} {
		for fileOffset := range int64(fileHeaderSize + written.End()) {
			var expected []uint64
			if fileOffset >= fileHeaderSize {
				expected = []uint64{uint64(fileOffset-fileHeaderSize) / frameSize}
			}
			disk := original.Clone()
			if !hasEndRecord {
				if isSizeField := expected != nil && (fileOffset-fileHeaderSize)%frameSize < 4; isSizeField {
					continue // Only the end record shows what follows a frame of unknown size.
				}
				require.NoError(t, disk.FlipByte(filepath.Join(testDirectory, endRecordName), 15))
			}
			require.NoError(t, disk.FlipByte(written.files[0].path, fileOffset))
			end, damagedFrames := reopenLog(t, disk, frameSize)
			require.Equal(t, written.End(), end, "file offset %d, end record %t", fileOffset, hasEndRecord)
			require.Equal(t, expected, damagedFrames, "file offset %d, end record %t", fileOffset, hasEndRecord)
		}
	}
}

func TestLostOrTruncatedFileIsDamage(t *testing.T) {
	const frameSize = 400_000
	original := memfs.NewDisk(0)
	written := writeLog(t, original.NewProcess(nil), 9, frameSize-frameHeaderSize)
	require.Len(t, written.files, 3) // They hold 2, 5 and 2 frames.
	middle, last := written.files[1].path, written.files[2].path
	for name, testCase := range map[string]struct {
		damage   func(vfs.FS) error
		expected []uint64
	}{
		"middle file lost": {func(disk vfs.FS) error { return disk.Remove(middle) }, []uint64{2, 3, 4, 5, 6}},
		"last file lost":   {func(disk vfs.FS) error { return disk.Remove(last) }, []uint64{7, 8}},
		"last file empty":  {func(disk vfs.FS) error { return vfs.WriteFile(disk, last, nil) }, []uint64{7, 8}},
		"last file truncated": {func(disk vfs.FS) error {
			handle, err := disk.OpenFile(last, os.O_WRONLY)
			require.NoError(t, err)
			return errors.Join(handle.Truncate(frameSize+100), handle.Close())
		}, []uint64{8}},
		"all files lost": {func(disk vfs.FS) error {
			return errors.Join(disk.Remove(written.files[0].path), disk.Remove(middle), disk.Remove(last))
		}, []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8}},
	} {
		disk := original.Clone()
		require.NoError(t, testCase.damage(disk.NewProcess(nil)))
		end, damagedFrames := reopenLog(t, disk, frameSize)
		require.Equal(t, written.End(), end, name)
		require.Equal(t, testCase.expected, damagedFrames, name)
	}
}

func TestPowerLossDuringAWriteIsNotDamage(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		disk, frameSize, syncCount := memfs.NewDisk(0), 13+random.IntN(1500), random.IntN(3)
		log, err := Open(disk.NewProcess(func(call memfs.Call) error {
			if call.Operation == memfs.Sync && filepath.Ext(call.Path) == ".log" && syncCount < 0 {
				disk.CutPower(seed)
			}
			return nil
		}), testDirectory, 0)
		require.NoError(t, err)
		// No background allocation reads syncCount.
		require.NoError(t, log.allocator.removeSpare())
		require.NoError(t, log.rotate())
		var syncedEnd uint64
		for ; err == nil; syncCount-- {
			for range 1 + random.IntN(8) {
				_, _, err = log.Append(bytes.Repeat([]byte{'x'}, frameSize-frameHeaderSize))
				require.NoError(t, err)
			}
			syncedEnd, err = log.Sync()
		}
		end, damagedFrames := reopenLog(t, disk, uint64(frameSize))
		require.GreaterOrEqual(t, end, syncedEnd, "seed %d", seed)
		require.Empty(t, damagedFrames, "seed %d", seed)
	}
}

func TestEndAfterAFailedSyncIsDurable(t *testing.T) {
	const frameSize = 10_000
	for seed := range uint64(40) {
		disk := memfs.NewDisk(0)
		// With no earlier frame, the failed fsync also covers the file's header.
		syncedEnd := writeLog(t, disk.NewProcess(nil), int(seed%2), frameSize-frameHeaderSize).End()
		var isFailing bool
		process := disk.NewProcess(func(call memfs.Call) error {
			if isFailing && call.Operation == memfs.Sync {
				return memfs.PartialSyncError{Seed: seed}
			}
			return nil
		})
		log, err := Open(process, testDirectory, 0)
		require.NoError(t, err)
		require.NoError(t, log.allocator.removeSpare()) // No background allocation reads isFailing.
		if syncedEnd == 0 {
			require.NoError(t, log.rotate())
		}
		_, _, err = log.Append(bytes.Repeat([]byte{'x'}, frameSize-frameHeaderSize))
		require.NoError(t, err)
		isFailing = true
		_, err = log.Sync()
		require.ErrorIs(t, err, syscall.EIO)
		process.Kill()

		reportedEnd, _ := reopenLog(t, disk, frameSize)
		require.Equal(t, syncedEnd+frameSize, reportedEnd, "seed %d", seed)
		durableEnd, damagedFrames := reopenLog(t, disk.CloneDurable(), frameSize)
		require.Equal(t, reportedEnd, durableEnd, "seed %d", seed)
		require.Empty(t, damagedFrames, "seed %d", seed)
	}
}

func TestUnusedFileThatAnotherReaderRemovesIsNotDamage(t *testing.T) {
	for _, operation := range []memfs.Operation{memfs.Open, memfs.Remove} {
		disk := memfs.NewDisk(0)
		expectedEnd := writeLog(t, disk.NewProcess(nil), 1, 100).End()
		unusedPath := filepath.Join(testDirectory, fmt.Sprintf(fileNameFormat, 99))
		_, err := allocateFile(disk.NewProcess(nil), unusedPath, minFileSize, true)
		require.NoError(t, err)
		log, err := Open(disk.NewProcess(func(call memfs.Call) error {
			if call.Operation == operation && call.Path == unusedPath {
				reopenLog(t, disk, expectedEnd)
			}
			return nil
		}), testDirectory, 0)
		require.NoError(t, err, operation)
		require.Equal(t, expectedEnd, log.End())
		require.NoError(t, log.Close())
	}
}

func TestPowerLossAfterATrimLeavesNoHole(t *testing.T) {
	const frameSize = 400_000
	original := memfs.NewDisk(0)
	written := writeLog(t, original.NewProcess(nil), 9, frameSize-frameHeaderSize)
	for seed := range uint64(60) {
		disk := original.Clone()
		log, err := Open(disk.NewProcess(nil), testDirectory, 0)
		require.NoError(t, err)
		require.NoError(t, log.TrimBefore(written.End()))
		disk.CutPower(seed)
		end, damagedFrames := reopenLog(t, disk, frameSize)
		require.Equal(t, written.End(), end)
		require.Empty(t, damagedFrames, "seed %d", seed)
	}
}

func TestPowerLossDuringARemovalIsNotDamage(t *testing.T) {
	const frameSize = 400_000
	original := memfs.NewDisk(0)
	writeLog(t, original.NewProcess(nil), 3, frameSize-frameHeaderSize)
	for seed := range uint64(60) {
		disk := original.Clone()
		log, err := Open(disk.NewProcess(nil), testDirectory, 0)
		require.NoError(t, err)
		require.NoError(t, log.RemoveFiles())
		disk.CutPower(seed)
		_, damagedFrames := reopenLog(t, disk, frameSize)
		require.Empty(t, damagedFrames, "seed %d", seed)
	}
}

func TestEndRecordSurvivesAPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := memfs.NewDisk(0)
		log, err := Open(disk.NewProcess(nil), testDirectory, 0)
		require.NoError(t, err)
		_, expected, err := log.Append([]byte("payload"))
		require.NoError(t, err)
		syncLog(t, log)
		time.Sleep(2 * endRecordSyncDelay)
		crashed := disk.CloneDurable()
		require.NoError(t, crashed.NewProcess(nil).Remove(log.files[0].path))
		end, damagedFrames := reopenLog(t, crashed, expected)
		require.Equal(t, expected, end)
		require.Len(t, damagedFrames, 1)
		require.NoError(t, log.Close())
	})
}
