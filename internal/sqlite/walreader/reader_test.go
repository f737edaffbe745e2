package walreader

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/wal"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

const increment = "UPDATE counter SET value = value + 1"

// replica applies a Reader's transactions to an image, in steps that the test chooses.
type replica struct {
	t       *testing.T
	path    string
	watcher *Watcher
	*Reader
	image       []byte
	mergedCount int
}

func newReplica(t *testing.T, program stocksqlite.Program, pageSize int) (*replica, *stocksqlite.Connection) {
	watcher, err := NewWatcher()
	require.NoError(t, err)
	r := &replica{t: t, path: filepath.Join(t.TempDir(), "app.db"), watcher: watcher}
	writer := stocksqlite.Open(t, program, r.path, stocksqlite.ListSetup(pageSize)...)
	r.open(Cursor{})
	t.Cleanup(func() { require.NoError(t, errors.Join(r.Close(), watcher.Close())) })
	r.requireResync("has not been scanned")
	return r, writer
}

func (r *replica) open(cursor Cursor) {
	var err error
	r.Reader, err = Open(r.watcher, r.path, cursor, time.Now(), func() {})
	require.NoError(r.t, err)
	r.SetPageCheck(func(page uint32, image []byte) bool {
		return bytes.HasPrefix(r.image[min(int(page-1)*len(image), len(r.image)):], image)
	})
}

// reopen calls whileClosed between two Readers.
func (r *replica) reopen(whileClosed func()) {
	cursor := r.GetCursor()
	for deadline := time.Now().Add(time.Minute); cursor.Stamp == (Stamp{}); time.Sleep(StampGranularity) {
		r.requireCommits()
		var err error
		cursor, err = r.ReadStampedCursor()
		require.NoError(r.t, err)
		require.True(r.t, time.Now().Before(deadline))
	}
	require.NoError(r.t, r.Close())
	whileClosed()
	r.open(cursor)
}

// read returns the hash after each new commit, or the cause of a discontinuity.
func (r *replica) read() (hashes []string, cause string) {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; {
		require.True(r.t, time.Now().Before(deadline))
		cause, err := r.Refresh()
		if errors.Is(err, ErrBusy) {
			continue
		}
		require.NoError(r.t, err)
		if cause != "" {
			r.image = make([]byte, int(r.GetCursor().PageCount)*r.PageSize())
			require.NoError(r.t, r.ReadPages(1, r.image))
			r.EndResync()
			return hashes, cause
		}
		if r.IsCaughtUp() {
			if r.IsBlockingRestart() {
				require.NoError(r.t, r.AllowRestart())
			}
			return hashes, ""
		}
		for !r.IsCaughtUp() {
			transaction, err := r.ReadTransaction()
			require.NoError(r.t, err)
			size := int(transaction.Cursor.PageCount) * r.PageSize()
			r.image = append(r.image, make([]byte, max(size-len(r.image), 0))...)[:size]
			for _, page := range transaction.Pages {
				require.NoError(r.t, r.ReadNewPage(transaction, page, r.image[int(page-1)*r.PageSize():][:r.PageSize()]))
			}
			if r.Advance(transaction); transaction.IsMerged {
				r.mergedCount++
			}
			hashes = append(hashes, stocksqlite.HashImage(r.image))
		}
	}
}

func (r *replica) requireCommits(expected ...string) {
	r.t.Helper()
	hashes, cause := r.read()
	require.Empty(r.t, cause)
	require.Equal(r.t, expected, hashes)
}

func (r *replica) requireResync(expectedCause string) {
	r.t.Helper()
	_, cause := r.read()
	require.Contains(r.t, cause, expectedCause)
}

func commit(writer *stocksqlite.Connection, statements ...string) string {
	writer.Run(statements...)
	return writer.HashDatabase()
}

func TestEveryPageSizeAndReadDelayGivesEachCommit(t *testing.T) {
	stocksqlite.RunWithEach(t, func(t *testing.T, program stocksqlite.Program) {
		for pageSize := 512; pageSize <= 65536; pageSize *= 2 {
			random := rand.New(rand.NewPCG(uint64(pageSize), 0))
			r, writer := newReplica(t, program, pageSize)
			// The reader runs between statements, so a checkpoint must not wait for it.
			settings := func() []string { return append(stocksqlite.ListSettings(random), "PRAGMA busy_timeout=0") }
			writer.Run(settings()...)
			for range 20 {
				var expected []string
				for range 1 + random.IntN(5) {
					expected = append(expected, commit(writer, stocksqlite.ListCommit(random, true)...))
				}
				isClosed := random.IntN(5) == 0
				if isClosed {
					writer.Close()
				}
				if r.requireCommits(expected...); isClosed {
					writer = stocksqlite.Open(t, program, r.path, settings()...)
					r.requireCommits()
				}
			}
			writer.Close()
		}
	})
}

func TestFramesBeyondTheIndexCountOnlyOnceARecoveryIsDue(t *testing.T) {
	r, writer := newReplica(t, stocksqlite.Python, 4096)
	r.requireCommits(commit(writer, increment))
	// A writer that dies before it updates the wal-index leaves a valid commit frame.
	appendUnindexedCommit := func() {
		image := append([]byte{}, r.image[:4096]...)
		image[63]++ // user_version
		log, err := os.OpenFile(r.path+walSuffix, os.O_WRONLY, 0)
		require.NoError(t, err)
		frame := wal.EncodeFrame(r.log.header, r.head.Checksum, 1, r.head.PageCount, image)
		_, err = log.WriteAt(frame, wal.GetFrameOffset(r.head.MaxFrame+1, 4096))
		require.NoError(t, errors.Join(err, log.Close()))
	}
	appendUnindexedCommit()
	r.requireCommits()
	r.requireCommits(commit(writer, increment))

	appendUnindexedCommit()
	writer.Kill()
	hashes, cause := r.read()
	writer = stocksqlite.Open(t, stocksqlite.Python, r.path)
	require.Equal(t, []string{"1"}, writer.Run("PRAGMA user_version"))
	require.Empty(t, cause)
	require.Equal(t, []string{writer.HashDatabase()}, hashes)
	r.requireCommits()
}

func TestReopenedReaderProvesContinuityOrResyncs(t *testing.T) {
	r, writer := newReplica(t, stocksqlite.Python, 4096)
	var expected string
	r.reopen(func() { expected = commit(writer, increment) })
	r.requireCommits(expected)

	r.reopen(func() { expected = commit(writer, increment); writer.Kill() })
	r.requireCommits(expected)
	writer = stocksqlite.Open(t, stocksqlite.Python, r.path)
	r.requireCommits(commit(writer, increment))

	writer.Run("PRAGMA wal_checkpoint")
	r.requireCommits()
	r.reopen(func() { expected = commit(writer, increment) })
	r.requireCommits(expected)

	writer.Close()
	r.requireCommits()
	r.reopen(func() {
		stocksqlite.Open(t, stocksqlite.Python, r.path, "SELECT * FROM counter").Close()
		writer = stocksqlite.Open(t, stocksqlite.Python, r.path)
		expected = commit(writer, increment)
	})
	r.requireCommits(expected)

	r.reopen(func() { expected = commit(writer, increment, "PRAGMA wal_checkpoint(TRUNCATE)", increment) })
	r.requireResync("restarted or removed")
	require.Equal(t, expected, stocksqlite.HashImage(r.image))

	writer.Close()
	r.requireCommits()
	r.reopen(func() { stocksqlite.Open(t, stocksqlite.Python, r.path, increment).Close() })
	r.requireResync("was written")
}

// The commit counter starts again with each session, so it matches although a commit is missing.
func TestMissedSessionInOneWALFileResyncs(t *testing.T) {
	for name, missedSession := range map[string][]string{
		"killed after a checkpoint": {increment, "PRAGMA wal_checkpoint(TRUNCATE)"},
		"closed":                    {increment},
	} {
		t.Run(name, func(t *testing.T) {
			r, writer := newReplica(t, stocksqlite.Python, 4096)
			writer.Close()
			r.requireCommits()
			if writer = stocksqlite.Open(t, stocksqlite.Python, r.path, missedSession...); name == "closed" {
				writer.Close()
			}
			writer.Kill()
			expected := commit(stocksqlite.Open(t, stocksqlite.Python, r.path), increment)
			r.requireResync("was written")
			require.Equal(t, expected, stocksqlite.HashImage(r.image))
		})
	}
}

func TestPersistentWALGivesEachCommitOrResyncs(t *testing.T) {
	for _, sizeLimit := range []string{"-1", "0"} {
		random := rand.New(rand.NewPCG(1, 1))
		r, writer := newReplica(t, stocksqlite.Shell, 4096)
		writer.Close()
		var expected []string
		readRandomly := func() {
			if random.IntN(2) == 0 {
				return
			}
			if hashes, cause := r.read(); cause == "" {
				require.Equal(t, expected, hashes)
			} else if len(expected) > 0 {
				require.Equal(t, "0", sizeLimit, "a WAL that is not emptied loses no commit: %s", cause)
				require.Equal(t, expected[len(expected)-1], stocksqlite.HashImage(r.image))
			}
			expected = nil
		}
		for range 30 {
			writer = stocksqlite.Open(t, stocksqlite.Shell, r.path, ".filectrl persist_wal 1\nPRAGMA journal_size_limit="+sizeLimit)
			writer.Run("SELECT * FROM counter")
			for readRandomly(); random.IntN(3) > 0; {
				expected = append(expected, commit(writer, increment))
			}
			readRandomly()
			writer.Close()
			require.FileExists(t, r.path+walSuffix)
			readRandomly()
		}
	}
}

func TestWatermarkPrecedesUnreadCommits(t *testing.T) {
	r, writer := newReplica(t, stocksqlite.Python, 4096)
	poll := func() {
		start := time.Now()
		require.NoError(t, r.watcher.ReadEvents())
		r.Poll(start)
	}
	before := time.Now()
	poll()
	expected := commit(writer, increment)
	poll()
	after := time.Now()
	poll()
	require.WithinRange(t, r.GetWatermark(), before, after)
	_, err := r.Refresh()
	require.NoError(t, err)
	transaction, err := r.ReadTransaction()
	require.NoError(t, err)
	require.WithinRange(t, transaction.NotBefore, before, transaction.NotAfter)
	require.WithinRange(t, transaction.NotAfter, before, after)
	r.requireCommits(expected)
	require.True(t, r.GetWatermark().After(after))

	// The mapped wal-index is then that of an earlier session.
	writer.Close()
	before = time.Now()
	stocksqlite.Open(t, stocksqlite.Python, r.path, increment)
	poll()
	require.True(t, r.GetWatermark().Before(before))
}

func TestSuspendedReaderIsWokenBeforeEveryChange(t *testing.T) {
	r, writer := newReplica(t, stocksqlite.Python, 4096)
	writer.Run("BEGIN IMMEDIATE")
	isSuspended, err := r.SuspendPolling()
	require.NoError(t, err)
	require.False(t, isSuspended, "the writer may have written its frames already")
	writer.Run("ROLLBACK")
	for index, change := range []func(){
		func() { writer.Run(increment) },
		func() { writer.Run("PRAGMA wal_checkpoint") },
		func() { writer.Run(increment) },
		func() {
			writer.Kill()
			writer = stocksqlite.Open(t, stocksqlite.Python, r.path, "SELECT * FROM counter")
		},
		func() { writer.Close() },
		func() { writer = stocksqlite.Open(t, stocksqlite.Python, r.path, increment) },
	} {
		_, cause := r.read()
		require.Empty(t, cause)
		isSuspended, err = r.SuspendPolling()
		require.NoError(t, err)
		require.True(t, isSuspended, index)
		before := time.Now()
		require.NoError(t, r.watcher.ReadEvents())
		require.False(t, r.GetWatermark().Before(before), index)
		before = time.Now()
		change()
		require.NoError(t, r.watcher.ReadEvents())
		require.True(t, r.events.isPending.Load(), index)
		_, err = r.Refresh()
		require.NoError(t, err)
		require.True(t, r.IsCaughtUp() || r.GetWatermark().Before(before), index)
	}
}

func (r *replica) setFenced(isFenced bool) {
	r.t.Helper()
	require.NoError(r.t, r.PauseWrites())
	_, cause := r.read()
	require.Empty(r.t, cause)
	require.NoError(r.t, r.SetFenced(isFenced))
	expected := stocksqlite.HashImage(r.image)
	_, cause = r.read()
	require.NoError(r.t, r.ResumeWrites())
	require.Empty(r.t, cause)
	require.Equal(r.t, expected, stocksqlite.HashImage(r.image))
	require.Equal(r.t, isFenced, r.GetCursor().IsFenced)
}

func TestFenceMakesTheDatabaseReadOnlyInEveryState(t *testing.T) {
	fillWAL := func(frameCount uint32) func(*replica, *stocksqlite.Connection) {
		return func(r *replica, writer *stocksqlite.Connection) {
			writer.Run("PRAGMA wal_autocheckpoint=0", "PRAGMA synchronous=OFF", "INSERT INTO items (value) VALUES (zeroblob(2000000))")
			for r.read(); r.head.MaxFrame < frameCount; r.read() {
				writer.Run(increment)
			}
			require.Equal(r.t, frameCount, r.head.MaxFrame)
		}
	}
	states := map[string]func(*replica, *stocksqlite.Connection){
		"open":         func(*replica, *stocksqlite.Connection) {},
		"checkpointed": func(_ *replica, writer *stocksqlite.Connection) { writer.Run("PRAGMA wal_checkpoint") },
		"empty WAL": func(r *replica, writer *stocksqlite.Connection) {
			writer.Run("PRAGMA wal_checkpoint")
			r.read()
			require.Equal(r.t, []string{"0|0|0"}, writer.Run("PRAGMA wal_checkpoint(TRUNCATE)"))
		},
		"rolled back": func(_ *replica, writer *stocksqlite.Connection) {
			writer.Run("PRAGMA cache_size=5", "BEGIN", "INSERT INTO items (value) VALUES (randomblob(200000))", "ROLLBACK")
		},
		"full index block":   fillWAL(4062),
		"second index block": fillWAL(4070),
		"closed":             func(_ *replica, writer *stocksqlite.Connection) { writer.Close() },
		"killed":             func(_ *replica, writer *stocksqlite.Connection) { writer.Kill() },
		"killed earlier":     func(r *replica, writer *stocksqlite.Connection) { r.reopen(writer.Kill) },
	}
	stocksqlite.RunWithEach(t, func(t *testing.T, program stocksqlite.Program) {
		for name, prepare := range states {
			for _, ending := range []string{"close", "kill"} {
				t.Run(fmt.Sprint(name, ", ", ending), func(t *testing.T) {
					r, writer := newReplica(t, program, 512)
					prepare(r, writer)
					r.read()
					r.setFenced(true)
					if _, err := writer.Try("SELECT 1"); err != nil {
						writer = stocksqlite.Open(t, program, r.path)
					}
					for range 2 {
						_, err := writer.Try(increment)
						require.ErrorContains(t, err, "readonly")
						require.Equal(t, []string{"ok"}, writer.Run("PRAGMA integrity_check"))
						if r.read(); ending == "close" {
							writer.Close()
						}
						writer.Kill()
						r.read()
						writer = stocksqlite.Open(t, program, r.path, "SELECT * FROM counter")
					}
					r.read()
					r.setFenced(false)
					r.requireCommits(commit(stocksqlite.Open(t, program, r.path), increment))
				})
			}
		}
	})
}

func TestPauseBlocksWritersAndWaitsForTheirTransaction(t *testing.T) {
	r, writer := newReplica(t, stocksqlite.Python, 4096)
	writer.Run("BEGIN IMMEDIATE")
	require.ErrorIs(t, r.PauseWrites(), ErrBusy)
	writer.Run(increment, "COMMIT")
	require.NoError(t, r.PauseWrites())
	_, err := writer.Try(increment)
	require.ErrorContains(t, err, "locked")
	require.ErrorIs(t, r.SetFenced(true), ErrBusy, "a commit is unread")
	require.NoError(t, r.ResumeWrites())
	writer.Run(increment)
}

func TestNetworkFileSystemsAreRefused(t *testing.T) {
	require.NoError(t, checkFileSystem(unix.EXT4_SUPER_MAGIC))
	for _, fileSystemType := range []uint32{unix.NFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC, unix.FUSE_SUPER_MAGIC} {
		err := checkFileSystem(fileSystemType)
		require.Equal(t, failure.InvalidRequest, failure.CodeOf(err))
		require.ErrorContains(t, err, "move it to a local disk")
	}
}
