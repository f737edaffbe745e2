package walreader

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

// newReplicaWithUnindexedReader leaves one connection, which cannot write the -shm file. It locks the database file,
// but uses a private wal-index while no other connection is open.
func newReplicaWithUnindexedReader(t *testing.T, mode string) (*replica, *stocksqlite.Connection) {
	r, writer := newReplica(t, stocksqlite.Python, 4096)
	writer.Kill()
	r.requireCommits()
	return r, stocksqlite.Open(t, stocksqlite.Shell, "file:"+r.path+"?readonly_shm=1&mode="+mode, readCounter)
}

func (r *replica) commitAndClose() string {
	writer := r.connect()
	defer writer.Close()
	return commit(writer, increment)
}

func (r *replica) requireSuspension() {
	r.t.Helper()
	isSuspended, err := r.SuspendPolling()
	require.True(r.t, isSuspended, err)
}

func TestCommitsBesideAReadOnlyConnectionAreRead(t *testing.T) {
	for name, isIndexMapped := range map[string]bool{"mapped index": true, "no index": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, reader := newReplicaWithUnindexedReader(t, "ro")
			if !isIndexMapped {
				r.reopen(func() {})
			}
			for range 3 {
				r.requireCommits(r.commitAndClose(), r.commitAndClose())
				require.Equal(t, isIndexMapped, r.index != nil)
				r.requireSuspension()
				startTime := time.Now()
				require.True(t, r.pollWatermarkNow().After(startTime))
			}
			require.Equal(t, []string{"6"}, reader.Run(readCounter))
		})
	}
}

func TestReadOnlyConnectionDoesNotExplainAHiddenOne(t *testing.T) {
	t.Parallel()
	r, _ := newReplicaWithUnindexedReader(t, "ro")
	r.requireCommits()
	r.requireSuspension()
	linkPath := filepath.Join(t.TempDir(), "link.db")
	require.NoError(t, os.Link(r.path, linkPath))
	startTime := time.Now()
	stocksqlite.Open(t, stocksqlite.Python, linkPath, "PRAGMA user_version=1")
	require.True(t, r.pollWatermarkNow().Before(startTime))
	r.requireRefusal("mount its whole directory")
	require.True(t, r.pollWatermarkNow().Before(startTime))
}

func TestCommitsBesideAReaderWithAWritableDescriptorAreRead(t *testing.T) {
	t.Parallel()
	r, _ := newReplicaWithUnindexedReader(t, "rw")
	r.commitAndClose()
	knownbug.ExpectFailure(t, "a502", "open it with mode=ro", r.refreshUntilNotBusy())
}
