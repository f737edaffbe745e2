package walreader

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

const (
	exclusiveMode = "PRAGMA locking_mode=EXCLUSIVE"
	truncateWAL   = "PRAGMA wal_checkpoint(TRUNCATE)"
	readCounter   = "SELECT * FROM counter"
	insertItem    = "INSERT INTO items (value) VALUES (randomblob(100))"
)

func (r *replica) connect(statements ...string) *stocksqlite.Connection {
	r.t.Helper()
	return stocksqlite.Open(r.t, stocksqlite.Python, r.path, statements...)
}

func (r *replica) refreshUntilNotBusy() error {
	_, err := r.Refresh()
	for deadline := time.Now().Add(time.Minute); errors.Is(err, ErrBusy) && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		_, err = r.Refresh()
	}
	return err
}

func (r *replica) requireRefusal(expectedText string) {
	r.t.Helper()
	err := r.refreshUntilNotBusy()
	require.ErrorContains(r.t, err, expectedText)
	require.Equal(r.t, failure.InvalidRequest, failure.CodeOf(err))
}

func (r *replica) pollWatermarkNow() time.Time {
	start := time.Now()
	require.NoError(r.t, r.watcher.ReadEvents())
	if !r.timeline.isSuspended {
		r.Poll(start)
	}
	return r.GetWatermark()
}

func TestCommitsThroughAnotherIndexAreRead(t *testing.T) {
	for _, kind := range []string{"heap", "new file"} {
		t.Run(kind, func(t *testing.T) {
			r, writer := newReplica(t, stocksqlite.Python, 4096)
			r.requireCommits(commit(writer, increment))
			writer.Kill()
			r.requireCommits()
			if kind == "heap" {
				writer = r.connect(exclusiveMode)
			} else {
				require.NoError(t, os.Remove(r.path+indexSuffix))
				writer = r.connect()
			}
			startTime := time.Now()
			expected := commit(writer, increment)
			require.True(t, r.pollWatermarkNow().Before(startTime))
			writer.Kill()
			r.requireCommits(expected)
			r.setFenced(true)
			require.Equal(t, []string{"2"}, r.connect().Run(readCounter))
		})
	}
}

// Each history has a commit that no WAL has any more, and as many commits as make the commit counter match.
func TestCommitThatBypassesTheLocksResyncs(t *testing.T) {
	for name, runHistory := range map[string]func(*replica) string{
		"exclusive after a recovery": func(r *replica) string {
			writer := r.connect(readCounter, exclusiveMode, insertItem, truncateWAL)
			defer writer.Kill()
			return commit(writer, increment)
		},
		"heap index, killed": func(r *replica) string {
			r.connect(readCounter).Kill()
			writer := r.connect(exclusiveMode, insertItem, truncateWAL)
			defer writer.Kill()
			return writer.HashDatabase()
		},
		"heap index, closed": func(r *replica) string {
			r.connect(readCounter, "PRAGMA wal_checkpoint").Kill()
			writer := r.connect(exclusiveMode, insertItem)
			defer writer.Close()
			return writer.HashDatabase()
		},
		"emptied persistent WAL": func(r *replica) string {
			stocksqlite.Open(r.t, stocksqlite.Shell, r.path, ".filectrl persist_wal 1\nPRAGMA journal_size_limit=0", insertItem).Close()
			writer := r.connect()
			defer writer.Close()
			return commit(writer, increment)
		},
	} {
		for _, statements := range [][]string{nil, {increment}} {
			t.Run(fmt.Sprint(name, ",commitCount=", len(statements)), func(t *testing.T) {
				r, writer := newReplica(t, stocksqlite.Python, 4096)
				writer.Close()
				r.requireCommits()
				writer = r.connect(readCounter)
				r.requireCommits()
				writer.Run(statements...)
				r.read()
				writer.Run("PRAGMA wal_checkpoint")
				r.requireCommits()
				writer.Kill()
				expected := runHistory(r)
				_, cause := r.read()
				require.NotEmpty(t, cause)
				require.Equal(t, expected, stocksqlite.HashImage(r.image))
				r.requireCommits()
			})
		}
	}
}

func TestConnectionWithAnotherWALIsRefused(t *testing.T) {
	for _, ending := range []string{"close", "kill"} {
		t.Run(ending, func(t *testing.T) {
			t.Parallel()
			r, writer := newReplica(t, stocksqlite.Python, 4096)
			if writer.Run("PRAGMA wal_checkpoint"); ending == "close" {
				writer.Close()
			}
			writer.Kill()
			r.requireCommits()
			isSuspended, err := r.SuspendPolling()
			require.True(t, isSuspended, err)
			linkPath := filepath.Join(t.TempDir(), "link.db")
			require.NoError(t, os.Link(r.path, linkPath))
			startTime := time.Now()
			writer = stocksqlite.Open(t, stocksqlite.Python, linkPath, increment)
			require.True(t, r.pollWatermarkNow().Before(startTime))
			r.requireRefusal("mount its whole directory")
			require.True(t, r.pollWatermarkNow().Before(startTime))

			// The end of the connection does not make its period captured.
			writer.Kill()
			r.requireResync("not visible")
		})
	}
}

func TestKilledConnectionWithAnotherWALHoldsTheWatermark(t *testing.T) {
	r, writer := newReplica(t, stocksqlite.Python, 4096)
	writer.Close()
	r.requireCommits()
	linkPath := filepath.Join(t.TempDir(), "link.db")
	require.NoError(t, os.Link(r.path, linkPath))
	stocksqlite.Open(t, stocksqlite.Python, linkPath, increment).Kill()
	commitTime := time.Now()
	var violation error
	if _, cause := r.read(); cause == "" && r.pollWatermarkNow().After(commitTime) {
		violation = errors.New("the watermark has passed a hidden commit")
	}
	knownbug.ExpectFailure(t, "w902", "passed a hidden commit", violation)
}

func TestConnectionWithoutLocksPreventsTheFence(t *testing.T) {
	for _, vfs := range []string{"unix-none", "unix-dotfile"} {
		t.Run(vfs, func(t *testing.T) {
			t.Parallel()
			r, writer := newReplica(t, stocksqlite.Python, 4096)
			writer.Close()
			r.requireCommits()
			writer = stocksqlite.Open(t, stocksqlite.Shell, "file:"+r.path+"?vfs="+vfs, exclusiveMode, increment)
			hashes, _ := r.read()
			require.Len(t, hashes, 1)
			require.ErrorContains(t, r.CheckFenceable(), "without SQLite's locks")
			require.ErrorContains(t, r.PauseWrites(), "without SQLite's locks")
			writer.Kill()
			r.setFenced(true)
		})
	}
}

func TestCheckpointedWALThatReturnsIsNotReplayed(t *testing.T) {
	for _, isReaderClosed := range []bool{false, true} {
		for _, statements := range [][]string{{readCounter}, {increment}} {
			r, writer := newReplica(t, stocksqlite.Python, 4096)
			writer.Run(increment, insertItem, "PRAGMA wal_checkpoint")
			r.read()
			frames, err := os.ReadFile(r.path + walSuffix)
			require.NoError(t, err)
			writer.Run(truncateWAL)
			r.requireCommits()
			var expected string
			restoreWAL := func() {
				writer.Kill()
				require.NoError(t, os.WriteFile(r.path+walSuffix, frames, 0o600))
				expected = commit(r.connect(), statements...)
			}
			if isReaderClosed {
				r.reopen(restoreWAL)
			} else {
				restoreWAL()
			}
			hashes, _ := r.read()
			require.Empty(t, hashes)
			require.Equal(t, expected, stocksqlite.HashImage(r.image))
		}
	}
}

func TestPaddingFramesBelongToTheirCommit(t *testing.T) {
	for _, pageSize := range []int{512, 4096} {
		r, writer := newReplica(t, stocksqlite.Python, pageSize)
		padding := stocksqlite.Open(t, stocksqlite.Shell, "file:"+r.path+"?psow=0", "PRAGMA synchronous=FULL")
		r.requireCommits(commit(padding, increment), commit(padding, increment), commit(padding, insertItem))

		// A commit that repeats the last frame is no padding.
		r.requireCommits(commit(writer, "PRAGMA user_version=1"))
		writer.Run(slices.Repeat([]string{"BEGIN", increment, "UPDATE counter SET value = value - 1", "COMMIT"}, 3)...)
		hashes, cause := r.read()
		require.Empty(t, cause)
		require.Len(t, hashes, 3)
	}
}

func TestFileWithPageChecksumsIsRefused(t *testing.T) {
	r, _ := newReplica(t, stocksqlite.Python, 4096)
	writer := stocksqlite.Open(t, stocksqlite.Shell, r.path, ".filectrl reserve_bytes 8\nVACUUM")
	_, err := r.Refresh()
	require.NoError(t, err)
	_, err = r.ReadTransaction()
	require.ErrorContains(t, err, "8 reserved bytes")

	copyPath := filepath.Join(t.TempDir(), "copy.db")
	writer.Run(".backup " + copyPath + "\nSELECT 1")
	_, err = Open(r.watcher, copyPath, Cursor{}, time.Now(), func() {})
	require.ErrorContains(t, err, "8 reserved bytes")
}

func TestUsedReadMarksDoNotBlockACheckpoint(t *testing.T) {
	for commitCount := range 3 {
		r, writer := newReplica(t, stocksqlite.Python, 4096)
		require.NoError(t, r.Close())
		var readers []*stocksqlite.Connection
		for range 4 {
			writer.Run(increment)
			readers = append(readers, r.connect("BEGIN", readCounter))
		}
		for _, reader := range readers {
			reader.Run("COMMIT")
		}
		writer.Run(increment, readCounter)
		r.open(Cursor{})
		r.read()
		for range commitCount {
			writer.Run(increment)
			r.read()
		}
		result := make(chan []string, 1)
		go func() {
			rows, _ := writer.Try("PRAGMA busy_timeout=30000", truncateWAL)
			result <- rows
		}()
		for len(result) == 0 {
			r.requireCommits()
			time.Sleep(time.Millisecond)
		}
		require.Equal(t, []string{"30000", "0|0|0"}, <-result)
	}
}
