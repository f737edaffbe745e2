package memfs_test

import (
	"bytes"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
)

func createDurableFile(t *testing.T, files vfs.FS, path, content string) {
	require.NoError(t, vfs.ReplaceFile(files, path, func(file vfs.File) error {
		_, err := io.WriteString(file, content)
		return err
	}))
}

func openFile(t *testing.T, files vfs.FS, path string) vfs.File {
	file, err := files.OpenFile(path, os.O_RDWR|os.O_CREATE)
	require.NoError(t, err)
	return file
}

func writeAt(t *testing.T, file vfs.File, data string, offset int64) {
	_, err := file.WriteAt([]byte(data), offset)
	require.NoError(t, err)
}

// describeFiles returns "path=content" for each file, with each sector of equal bytes shortened to one.
func describeFiles(t *testing.T, disk *memfs.Disk) string {
	var descriptions []string
	for _, path := range disk.ListFiles() {
		content, err := vfs.ReadFile(disk.NewProcess(nil), path)
		require.NoError(t, err)
		for _, value := range [][]byte{{'o'}, {'n'}, {0}} {
			content = bytes.ReplaceAll(content, bytes.Repeat(value, 512), value)
		}
		descriptions = append(descriptions, path+"="+string(content))
	}
	return strings.Join(descriptions, " ")
}

func TestPowerLossGivesExactlyThePermittedStates(t *testing.T) {
	oldSectors, newSectors := strings.Repeat("o", 1024), strings.Repeat("n", 1024)
	for name, scenario := range map[string]struct {
		change   func(files vfs.FS)
		expected []string
	}{
		"overwrite": {
			func(files vfs.FS) { writeAt(t, openFile(t, files, "/a"), newSectors, 0) },
			[]string{"/a=oo", "/a=on", "/a=no", "/a=nn"},
		},
		"two overwrites": {
			func(files vfs.FS) {
				writeAt(t, openFile(t, files, "/a"), newSectors[:512], 0)
				writeAt(t, openFile(t, files, "/a"), strings.Repeat("\x00", 512), 0)
			},
			[]string{"/a=oo", "/a=no", "/a=\x00o"},
		},
		"truncation and rewrite": {
			func(files vfs.FS) { require.NoError(t, vfs.WriteFile(files, "/a", []byte(newSectors[:512]))) },
			[]string{"/a=oo", "/a=no", "/a=\x00o", "/a=", "/a=o", "/a=\x00", "/a=n"},
		},
		"append": {
			func(files vfs.FS) { writeAt(t, openFile(t, files, "/a"), newSectors[:512], 1024) },
			[]string{"/a=oo", "/a=oo\x00", "/a=oon"},
		},
		"truncation": {
			func(files vfs.FS) { require.NoError(t, openFile(t, files, "/a").Truncate(512)) },
			[]string{"/a=oo", "/a=o"},
		},
		"removal": {func(files vfs.FS) { require.NoError(t, files.Remove("/a")) }, []string{"/a=oo", ""}},
		"fsync of the file alone": {
			func(files vfs.FS) {
				require.NoError(t, vfs.WriteFile(files, "/b", []byte("b")))
				require.NoError(t, files.Sync("/b"))
			},
			[]string{"/a=oo", "/a=oo /b=b"},
		},
		"fsync in a directory that is not durable": {
			func(files vfs.FS) {
				require.NoError(t, files.Mkdir("/d"))
				createDurableFile(t, files, "/d/b", "b")
			},
			[]string{"/a=oo", "/a=oo /d/b=b"},
		},
		"rename before the fsync of the file": {
			func(files vfs.FS) {
				require.NoError(t, vfs.WriteFile(files, "/b", []byte("b")))
				require.NoError(t, files.Rename("/b", "/a"))
				require.NoError(t, files.Sync("/"))
			},
			[]string{"/a=", "/a=\x00", "/a=b"},
		},
		"two renames": {
			func(files vfs.FS) {
				require.NoError(t, vfs.CreateDirectory(files, "/d"))
				require.NoError(t, files.Rename("/a", "/b"))
				require.NoError(t, files.Rename("/b", "/d/c"))
			},
			[]string{"/a=oo", "/b=oo", "/d/c=oo"},
		},
		"durable replacement": {func(files vfs.FS) { createDurableFile(t, files, "/a", "b") }, []string{"/a=b"}},
	} {
		states := map[string]bool{}
		for seed := range uint64(1000) {
			var repetitions [2]string
			for index := range repetitions {
				disk := memfs.NewDisk(0)
				process := disk.NewProcess(nil)
				createDurableFile(t, process, "/a", oldSectors)
				scenario.change(process)
				disk.CutPower(seed)
				require.ErrorIs(t, process.Mkdir("/late"), memfs.ErrKilled)
				repetitions[index] = describeFiles(t, disk)
			}
			require.Equal(t, repetitions[0], repetitions[1], "%s, seed %d", name, seed)
			states[repetitions[0]] = true
		}
		require.ElementsMatch(t, scenario.expected, slices.Collect(maps.Keys(states)), name)
	}
}

func TestSecondSyncDoesNotWriteWhatAFailedOneDropped(t *testing.T) {
	for seed := range uint64(20) {
		disk := memfs.NewDisk(0)
		createDurableFile(t, disk.NewProcess(nil), "/a", "old")
		var syncErr error = syscall.EIO
		file := openFile(t, disk.NewProcess(func(call memfs.Call) error {
			if call.Operation == memfs.Sync {
				return syncErr
			}
			return nil
		}), "/a")
		writeAt(t, file, "new", 0)
		require.ErrorIs(t, file.Sync(), syscall.EIO)
		syncErr = nil
		require.NoError(t, file.Sync())
		require.Equal(t, "/a=new", describeFiles(t, disk))
		disk.CutPower(seed)
		require.Equal(t, "/a=old", describeFiles(t, disk))
	}
}

func TestEvictionRevealsWhatAFailedSyncStored(t *testing.T) {
	states := map[string]bool{}
	for seed := range uint64(100) {
		disk := memfs.NewDisk(0)
		createDurableFile(t, disk.NewProcess(nil), "/a", strings.Repeat("o", 1024))
		file := openFile(t, disk.NewProcess(func(call memfs.Call) error {
			if call.Operation == memfs.Sync {
				return memfs.PartialSyncError{Seed: seed}
			}
			return nil
		}), "/a")
		writeAt(t, file, strings.Repeat("n", 1024), 0)
		disk.EvictCleanPages()
		require.ErrorIs(t, file.Sync(), syscall.EIO)
		require.Equal(t, "/a=nn", describeFiles(t, disk))
		disk.EvictCleanPages()
		require.Equal(t, describeFiles(t, disk.CloneDurable()), describeFiles(t, disk))
		states[describeFiles(t, disk)] = true
	}
	require.ElementsMatch(t, []string{"/a=oo", "/a=on", "/a=no", "/a=nn"}, slices.Collect(maps.Keys(states)))
}

func TestKillReleasesLocksAndUnlinkedFilesAndKeepsThePageCache(t *testing.T) {
	disk := memfs.NewDisk(0)
	first, second := disk.NewProcess(nil), disk.NewProcess(nil)
	locked := openFile(t, first, "/a")
	require.NoError(t, locked.TryLock())
	writeAt(t, locked, "unsynced", 0)
	unlinked, err := vfs.CreateUnlinkedFile(first, "/", "")
	require.NoError(t, err)
	writeAt(t, unlinked, "spill", 0)
	require.EqualValues(t, 8192, disk.UsedBytes())
	require.ErrorIs(t, openFile(t, second, "/a").TryLock(), syscall.EWOULDBLOCK)

	first.Kill()
	require.ErrorIs(t, locked.Truncate(0), memfs.ErrKilled)
	require.NoError(t, openFile(t, second, "/a").TryLock())
	require.EqualValues(t, 4096, disk.UsedBytes())
	require.Equal(t, "/a=unsynced", describeFiles(t, disk))
}

func TestFullDiskRefusesOnlyWritesThatNeedNewBlocks(t *testing.T) {
	disk := memfs.NewDisk(3 * 4096)
	process := disk.NewProcess(nil)
	reserved, other := openFile(t, process, "/reserved"), openFile(t, process, "/other")
	require.NoError(t, reserved.Allocate(vfs.KeepSize, 0, 8192))
	count, err := other.Write(make([]byte, 5000))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, 4096, count)
	require.ErrorIs(t, reserved.Allocate(vfs.ExtendSize, 8192, 1), syscall.ENOSPC)
	writeAt(t, reserved, "data", 8000)

	require.NoError(t, reserved.Truncate(1))
	freeBytes, err := process.ReadFreeBytes("/")
	require.NoError(t, err)
	require.EqualValues(t, 4096, freeBytes)
	writeAt(t, other, "data", 4096)
}

func TestPreallocatedZerosTakeLittleMemory(t *testing.T) {
	const size = 64 << 20
	disk, zeros := memfs.NewDisk(0), make([]byte, size)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	file := openFile(t, disk.NewProcess(nil), "/log")
	require.NoError(t, file.Allocate(vfs.ExtendSize, 0, size))
	_, err := file.WriteAt(zeros, 0)
	require.NoError(t, err)
	writeAt(t, file, "frame", 5000)
	require.NoError(t, file.Sync())
	end, err := disk.Clone().FindDataEnd("/log")
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.EqualValues(t, 5005, end)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(size/20))
}

func TestDamageIsDurableAndLeavesImagesUnchanged(t *testing.T) {
	disk := memfs.NewDisk(0)
	process := disk.NewProcess(nil)
	createDurableFile(t, process, "/a", "old")
	image := disk.CaptureImage()
	createDurableFile(t, process, "/a", "newer")
	createDurableFile(t, process, "/b", "b")
	file := openFile(t, process, "/a")

	require.NoError(t, disk.RestoreFile(image, "/a"))
	require.NoError(t, disk.FlipByte("/a", 1))
	require.ErrorIs(t, disk.FlipByte("/a", 3), syscall.EINVAL)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	require.Equal(t, "o\x93d", string(content))
	disk.CutPower(1)
	require.Equal(t, "/a=o\x93d /b=b", describeFiles(t, disk))

	disk.Erase()
	require.Empty(t, disk.ListFiles())
	require.Zero(t, disk.UsedBytes())
	disk.RestoreImage(image)
	require.Equal(t, "/a=old", describeFiles(t, disk))
}

func TestInterceptorSeesEachDestructiveCallFirstAndMaySleep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := memfs.NewDisk(0)
		setup := disk.NewProcess(nil)
		require.NoError(t, setup.Mkdir("/d"))
		createDurableFile(t, setup, "/d/a", "a")
		createDurableFile(t, setup, "/d/b", "b")
		var events []string
		process := disk.NewProcess(func(call memfs.Call) error {
			if slices.Contains([]memfs.Operation{memfs.Truncate, memfs.Rename, memfs.Remove}, call.Operation) {
				time.Sleep(time.Second)
				events = append(events, string(call.Operation)+" "+call.Path+": "+describeFiles(t, disk))
			}
			return nil
		})
		start := time.Now()
		require.NoError(t, vfs.WriteFile(process, "/d/a", []byte("c")))
		require.NoError(t, process.Rename("/d/a", "/d/b"))
		require.NoError(t, process.RemoveAll("/d"))
		require.Equal(t, []string{
			"truncate /d/a: /d/a=a /d/b=b", "rename /d/a: /d/a=c /d/b=b", "remove /d/b: /d/b=c", "remove /d: ",
		}, events)
		require.Equal(t, 4*time.Second, time.Since(start))
	})
}
