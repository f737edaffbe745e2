package walreader

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/format/wal"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

func TestOverwrittenDatabaseResyncs(t *testing.T) {
	for _, checkpoint := range []string{"PASSIVE", "TRUNCATE"} {
		for _, ending := range []string{"closed later", "killed", "killed earlier"} {
			for _, readsBetween := range []bool{false, true} {
				t.Run(fmt.Sprint(checkpoint, ",", ending, ",readsBetween=", readsBetween), func(t *testing.T) {
					t.Parallel()
					r, writer := newReplica(t, stocksqlite.Python, 4096)
					writer.Run("INSERT INTO items (value) VALUES (randomblob(50000))", "PRAGMA wal_checkpoint")
					r.read()
					earlier, err := os.ReadFile(r.path)
					require.NoError(t, err)
					writer.Run(increment, "DELETE FROM items", "VACUUM", "PRAGMA wal_checkpoint")
					r.read()
					writer.Run("PRAGMA wal_checkpoint(" + checkpoint + ")")
					if r.read(); ending == "killed" {
						writer.Kill()
					} else if ending == "killed earlier" {
						r.reopen(writer.Kill)
					}
					r.read()

					require.NoError(t, os.WriteFile(r.path, earlier, 0o600))
					if readsBetween {
						r.requireResync("overwritten")
					}
					if ending == "closed later" {
						writer.Close()
					} else {
						require.NoError(t, errors.Join(os.Remove(r.path+walSuffix), os.Remove(r.path+indexSuffix)))
					}
					r.read()
					require.Equal(t, stocksqlite.HashImage(earlier), stocksqlite.HashImage(r.image))
					r.requireCommits(commit(stocksqlite.Open(t, stocksqlite.Python, r.path), increment))
				})
			}
		}
	}
}

func TestRepeatedCheckpointAfterRecoveryIsNoOverwrite(t *testing.T) {
	r, writer := newReplica(t, stocksqlite.Shell, 4096)
	writer.Run(increment, "PRAGMA wal_checkpoint")
	r.read()
	writer.Kill()
	for range 3 {
		stocksqlite.Open(t, stocksqlite.Shell, r.path, ".filectrl persist_wal 1\nSELECT * FROM counter").Close()
		r.requireCommits()
	}
}

func TestKilledCheckpointIsNoOverwrite(t *testing.T) {
	r, writer := newReplica(t, stocksqlite.Python, 4096)
	r.requireCommits(commit(writer, increment))
	// These are the steps of a checkpoint, through a descriptor that is followed by one of the WAL.
	var files [3]*os.File
	for index, suffix := range []string{"", walSuffix, indexSuffix} {
		var err error
		files[index], err = os.OpenFile(r.path+suffix, os.O_RDWR, 0)
		require.NoError(t, err)
		defer files[index].Close()
	}
	database, index := files[0], files[2]
	isLocked, err := tryLock(index, unix.F_WRLCK, checkpointRange)
	require.True(t, isLocked, err)
	mapping, err := unix.Mmap(int(index.Fd()), 0, wal.IndexPrefixSize, unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	const attemptedBackfillOffset = 128
	binary.NativeEndian.PutUint32(mapping[attemptedBackfillOffset:], r.head.MaxFrame)
	require.NoError(t, unix.Munmap(mapping))
	r.requireCommits()
	_, err = database.WriteAt(r.image[:4096], 0)
	require.NoError(t, errors.Join(err, unlock(index, checkpointRange)))
	r.requireCommits()
	require.False(t, r.TakeAuditRequest())

	// The next one attempts the same frames.
	_, err = database.WriteAt(r.image[:4096], 0)
	require.NoError(t, err)
	r.requireCommits()
	require.True(t, r.TakeAuditRequest())
}

// prepareOverwrite returns a replica with a commit that is not checkpointed, and the path of a closed database
// whose size has the sign of sizeOrder when it is compared with that of the replica.
func prepareOverwrite(t *testing.T, sizeOrder int) (_ *replica, writer *stocksqlite.Connection, otherPath string) {
	const insert = "INSERT INTO items (value) VALUES (randomblob(%d))"
	r, writer := newReplica(t, stocksqlite.Python, 4096)
	writer.Run(fmt.Sprintf(insert, 50000), "PRAGMA wal_checkpoint")
	r.read()
	r.requireCommits(commit(writer, increment))
	otherPath = r.path + ".other"
	stocksqlite.Open(t, stocksqlite.Python, otherPath, append(stocksqlite.ListSetup(4096), fmt.Sprintf(insert, 50000+30000*sizeOrder))...).Close()
	return r, writer, otherPath
}

func runCommand(t *testing.T, name string, arguments ...string) {
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestOverwriteBesideACheckpointResyncs(t *testing.T) {
	for _, tool := range []string{"cp", "dd", "dd of one page"} {
		for _, order := range []string{"before", "after", "after another connection's", "before the last close", "followed by a connection"} {
			for sizeOrder := -1; sizeOrder <= 1; sizeOrder++ {
				for _, isReaderClosed := range []bool{false, true} {
					t.Run(fmt.Sprint(tool, ",", order, ",size=", sizeOrder, ",closed=", isReaderClosed), func(t *testing.T) {
						t.Parallel()
						r, writer, otherPath := prepareOverwrite(t, sizeOrder)
						overwrite := func() {
							dd := []string{"dd", "if=" + otherPath, "of=" + r.path, "bs=4096", "conv=notrunc"}
							command := map[string][]string{
								"cp": {"cp", otherPath, r.path}, "dd": dd, "dd of one page": append(dd, "skip=6", "seek=6", "count=1"),
							}[tool]
							runCommand(t, command[0], command[1:]...)
						}
						// Both fail if the overwrite has corrupted the database.
						checkpoint := func() { _, _ = writer.Try("PRAGMA wal_checkpoint") }
						connect := func() { _ = exec.CommandContext(t.Context(), "sqlite3", r.path, "PRAGMA wal_checkpoint").Run() }
						runSteps := func() {
							for _, step := range map[string][]func(){
								"before": {overwrite, checkpoint}, "after": {checkpoint, overwrite}, "after another connection's": {connect, overwrite},
								"before the last close": {overwrite, writer.Close}, "followed by a connection": {checkpoint, overwrite, connect},
							}[order] {
								step()
							}
						}
						if isReaderClosed {
							r.reopen(runSteps)
						} else {
							runSteps()
						}
						cause, err := r.Refresh()
						for deadline := time.Now().Add(time.Minute); errors.Is(err, ErrBusy) && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
							cause, err = r.Refresh()
						}
						if err != nil {
							require.ErrorContains(t, err, "it is truncated", "a checkpoint cuts a larger file to its former size")
							require.Positive(t, sizeOrder)
							return
						}
						require.NotEmpty(t, cause)
						image := make([]byte, int(r.GetCursor().PageCount)*r.PageSize())
						require.NoError(t, r.ReadPages(1, image))
						if !strings.HasPrefix(order, "before") {
							expected, err := os.ReadFile(r.path)
							require.NoError(t, err)
							require.Equal(t, stocksqlite.HashImage(expected[:len(image)]), stocksqlite.HashImage(image))
						}
					})
				}
			}
		}
	}
}

func TestCommitsWaitForAnOpenDescriptorThatHasWritten(t *testing.T) {
	r, writer, _ := prepareOverwrite(t, 0)
	file, err := os.OpenFile(r.path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	writer.Run("PRAGMA wal_checkpoint")
	_, err = file.WriteAt([]byte("first"), 6*4096+100)
	require.NoError(t, err)
	writeTime := time.Now()
	writer.Run(increment)
	_, err = r.Refresh()
	require.ErrorIs(t, err, ErrBusy)
	require.True(t, r.GetWatermark().Before(writeTime))

	// No checkpoint can hide the next write.
	writer.Run("PRAGMA wal_checkpoint")
	_, err = file.WriteAt([]byte("second"), 7*4096+100)
	require.NoError(t, err)
	hashes, cause := r.read()
	require.Empty(t, hashes)
	require.Contains(t, cause, "overwritten")
}

func TestOtherDescriptorsBesideACheckpointAreNoOverwrite(t *testing.T) {
	r, writer, otherPath := prepareOverwrite(t, 1)
	commitAndCheckpoint := func() { r.requireCommits(commit(writer, increment, "PRAGMA wal_checkpoint")) }

	reading, err := os.Open(r.path)
	require.NoError(t, err)
	commitAndCheckpoint()
	require.NoError(t, reading.Close())
	commitAndCheckpoint()

	unused := stocksqlite.Open(t, stocksqlite.Python, r.path, "SELECT 1")
	commitAndCheckpoint()
	unused.Run("SELECT * FROM counter")
	unused.Close()
	commitAndCheckpoint()

	runCommand(t, "sqlite3", r.path, increment, "PRAGMA wal_checkpoint")
	r.requireCommits(writer.HashDatabase())
	runCommand(t, "sqlite3", r.path, ".restore "+otherPath, "PRAGMA wal_checkpoint")
	r.requireCommits(writer.HashDatabase())
	require.False(t, r.TakeAuditRequest())
}

func TestClosedDescriptorIsJudgedByTheContent(t *testing.T) {
	const counterPage, itemPage = 2, 7
	for name, test := range map[string]struct {
		changedPage int64
		// The page is changed after writeIndex of the statements.
		writeIndex int
		statements []string
	}{
		"no write":                      {statements: []string{"PRAGMA wal_checkpoint"}},
		"no write, with unread commits": {statements: []string{increment, "PRAGMA wal_checkpoint", increment}},
		"a page without a frame":        {itemPage, 1, []string{"PRAGMA wal_checkpoint"}},
		"a page of a read frame":        {counterPage, 1, []string{"PRAGMA wal_checkpoint"}},
		"a page of an unread frame":     {counterPage, 2, []string{increment, "PRAGMA wal_checkpoint"}},
	} {
		// The child process of a parallel test would delay the close of file.
		t.Run(name, func(t *testing.T) {
			r, writer, _ := prepareOverwrite(t, 0)
			file, err := os.OpenFile(r.path, os.O_RDWR, 0)
			require.NoError(t, err)
			var expected []string
			for index := range len(test.statements) + 1 {
				if test.changedPage != 0 && index == test.writeIndex {
					_, err = file.WriteAt([]byte("changed"), (test.changedPage-1)*4096+100)
					require.NoError(t, err)
				}
				if index < len(test.statements) {
					if writer.Run(test.statements[index]); test.statements[index] == increment {
						expected = append(expected, writer.HashDatabase())
					}
				}
			}
			require.NoError(t, file.Close())
			if test.changedPage == 0 {
				r.requireCommits(expected...)
				return
			}
			hashes, cause := r.read()
			require.Empty(t, hashes)
			require.Contains(t, cause, "overwritten")
		})
	}
}

// The second commit replaces the changed page, so no content shows that the first one's state never existed.
func TestCommitsThatACheckpointPassedBesideAClosedDescriptorAreMerged(t *testing.T) {
	const itemPage = 7
	r, writer, _ := prepareOverwrite(t, 0)
	file, err := os.OpenFile(r.path, os.O_RDWR, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("changed"), (itemPage-1)*4096+100)
	require.NoError(t, err)
	merged := commit(writer, increment, "UPDATE items SET value = randomblob(50000)", "PRAGMA wal_checkpoint")
	require.NoError(t, file.Close())
	r.requireCommits(merged, commit(writer, increment), commit(writer, increment))
	require.Equal(t, 1, r.mergedCount)
}

func TestCloseOfAnOldDescriptorRequestsAnAudit(t *testing.T) {
	r, writer, _ := prepareOverwrite(t, 0)
	file, err := os.OpenFile(r.path, os.O_WRONLY, 0)
	require.NoError(t, err)
	r.requireCommits(commit(writer, increment, "PRAGMA wal_checkpoint"))
	require.False(t, r.TakeAuditRequest())
	require.NoError(t, file.Close())
	r.requireCommits()
	require.True(t, r.TakeAuditRequest())
	require.False(t, r.TakeAuditRequest())
}

func TestInterleavedConnectionsAreNoForeignWriter(t *testing.T) {
	type step func(*descriptorEvents)
	onDatabase := func(mask uint32) step { return func(d *descriptorEvents) { d.recordDatabaseEvent(mask) } }
	open, write, closeFile := onDatabase(unix.IN_OPEN), onDatabase(unix.IN_MODIFY), onDatabase(unix.IN_CLOSE_WRITE)
	openWAL, closeWAL := func(d *descriptorEvents) { d.recordWALEvent(true) }, func(d *descriptorEvents) { d.recordWALEvent(false) }
	isWriterUnknown := func(steps ...step) bool {
		var descriptors descriptorEvents
		for _, next := range steps {
			next(&descriptors)
		}
		return descriptors.isWriterUnknown()
	}
	// One connection closes and another opens while a third checkpoints.
	overlap := []step{closeWAL, open, write, closeFile}
	require.False(t, isWriterUnknown(append(overlap, openWAL)...))
	require.False(t, isWriterUnknown(append(overlap, open, openWAL, openWAL)...))
	require.True(t, isWriterUnknown(slices.Concat(overlap, []step{open, openWAL, closeWAL, closeFile})...))
}
