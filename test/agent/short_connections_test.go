package agent_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/wal"
	"bilberry.dev/bilberry/internal/server/agent"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

// breakpoint stops a goroutine of the agent while the test's goroutine acts.
type breakpoint struct {
	ctx              context.Context
	reached, resumed chan struct{}
}

func newBreakpoint(t *testing.T) *breakpoint {
	return &breakpoint{t.Context(), make(chan struct{}), make(chan struct{})}
}

func (b *breakpoint) waitForTest() {
	select {
	case b.reached <- struct{}{}:
		<-b.resumed
	case <-b.ctx.Done():
	}
}

func (b *breakpoint) runWhenReached(t *testing.T, action func()) {
	t.Helper()
	select {
	case <-b.reached:
		defer func() { b.resumed <- struct{}{} }()
		action()
	case <-time.After(waitTimeout):
		require.Fail(t, "the agent has not reached the breakpoint")
	}
}

// hookedFS calls onSegmentOpen before it opens a spool segment.
type hookedFS struct {
	vfs.FS
	onSegmentOpen func()
}

func (f hookedFS) OpenFile(path string, flag int) (vfs.File, error) {
	if strings.HasSuffix(path, ".spool") && flag&(os.O_WRONLY|os.O_RDWR) != 0 {
		f.onSegmentOpen()
	}
	return f.FS.OpenFile(path, flag)
}

func TestScanThatOverlapsTwoConnectionsGivesAStateOfTheFile(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	d.writer.Run("PRAGMA wal_checkpoint(TRUNCATE)")
	index, err := os.Open(d.path + "-shm")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, index.Close()) })
	// The first write to the spool under a reader slot lies between the start of the copy and its only chunk.
	beforeScan := newBreakpoint(t)
	var once sync.Once
	f.runAgent(agent.Options{FS: hookedFS{vfs.OS, func() {
		lock := unix.Flock_t{Type: unix.F_WRLCK, Start: wal.ReadLockOffset, Len: wal.ReaderSlotCount}
		if unix.FcntlFlock(index.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK {
			once.Do(beforeScan.waitForTest)
		}
	}}})
	beforeScan.runWhenReached(t, func() {
		d.commit(increment)
		d.writer.Close()
		d.open()
		d.commit("BEGIN", increment, "INSERT INTO items (value) VALUES (1)", "COMMIT")
		d.writer.Close()
	})
	d.checkHistory()
}

// chunkBreakpoint is reached after each chunk of a copy, until disable is called.
type chunkBreakpoint struct {
	*breakpoint
	disable    context.CancelFunc
	isComplete bool
}

// startSteppedCopy starts the first copy of a file of 3 chunks.
func startSteppedCopy(t *testing.T) (*database, *chunkBreakpoint) {
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	d.commit("INSERT INTO items (value) VALUES (zeroblob(3000000))")
	afterChunk := &chunkBreakpoint{breakpoint: newBreakpoint(t)}
	afterChunk.ctx, afterChunk.disable = context.WithCancel(afterChunk.ctx)
	f.runAgent(agent.Options{OnProgress: func(completedBytes, totalBytes int64) {
		afterChunk.isComplete = completedBytes == totalBytes
		afterChunk.waitForTest()
	}})
	return d, afterChunk
}

// commitInShortConnection commits in a connection whose close removes its WAL, and then opens another one.
func (d *database) commitInShortConnection() {
	d.open()
	d.commit(increment)
	d.writer.Close()
	d.open()
}

// The scan is interrupted for over a second, and the agent never runs between the last close and the checks.
func TestInterruptedCopyLeavesNoWALAfterTheLastClose(t *testing.T) {
	t.Parallel()
	d, afterChunk := startSteppedCopy(t)
	for index := range 6 {
		afterChunk.runWhenReached(t, func() {
			if index == 1 {
				time.Sleep(1100 * time.Millisecond)
			}
			d.writer.Close()
			require.NoFileExists(t, d.path+"-wal")
			image, err := os.ReadFile(d.path)
			require.NoError(t, err)
			require.Equal(t, d.records[len(d.records)-1].hash, stocksqlite.HashImage(image))
			d.commitInShortConnection()
		})
	}
	afterChunk.disable()
	d.commit(increment)
	d.requireEveryCommit()
}

func TestCopyEndsAlthoughConnectionsCloseBetweenItsChunks(t *testing.T) {
	t.Parallel()
	d, afterChunk := startSteppedCopy(t)
	violation := errors.New("the copy of 3 chunks has not ended after 12")
	for index := 0; index < 12 && violation != nil; index++ {
		afterChunk.runWhenReached(t, func() {
			if afterChunk.isComplete {
				violation = nil
			}
			d.writer.Close()
			d.commitInShortConnection()
		})
	}
	afterChunk.disable()
	knownbug.ExpectFailure(t, "v39", "has not ended", violation)
}

func TestUncapturedPeriodHasTheCommitsThatAPausedAgentMissed(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	agent := f.startAgent()
	d.waitForBackup()
	d.waitForLock()
	agent.pause()
	d.commit(increment)
	d.writer.Close()
	d.open()
	d.commit(increment)
	missedTime := time.Now()
	d.writer.Close()
	time.Sleep(1500 * time.Millisecond)
	agent.signal(syscall.SIGCONT)
	d.requireUncaptured(0, missedTime)
	status := d.waitForStatus(func(status adminapi.TenantStatus) bool { return len(status.Uncaptured) == 1 })
	require.EqualValues(t, 0, status.Uncaptured[0].FromTxid)
	require.EqualValues(t, 2, status.Uncaptured[0].ToTxid)
}

func TestWALThatAReaderHasGrownNeedsNoWriteLock(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	agent := f.startAgent("--write-lock-wal-bytes", "1MiB")
	d.waitForBackup()
	d.commit("PRAGMA wal_autocheckpoint=0", "INSERT INTO items (value) VALUES (zeroblob(2000000))")
	d.waitForBackup()
	agent.pause()
	d.commit("PRAGMA wal_checkpoint", increment)
	agent.signal(syscall.SIGCONT)
	d.waitForBackup()
	count, err := agent.readMetric("write_locks_total")
	require.NoError(t, err)
	require.Zero(t, count)
}
