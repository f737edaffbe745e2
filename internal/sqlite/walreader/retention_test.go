package walreader

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

func (r *replica) checkFileIsComplete() error {
	image, err := os.ReadFile(r.path)
	require.NoError(r.t, err)
	if _, err = os.Stat(r.path + walSuffix); err == nil {
		return errors.New("the WAL outlives the last close")
	}
	require.Equal(r.t, stocksqlite.HashImage(r.image), stocksqlite.HashImage(image))
	return nil
}

func TestWALIsRetainedOnlyAfterAReconnectionAndUntilItsRelease(t *testing.T) {
	t.Parallel()
	r, writer := newReplica(t, stocksqlite.Python, 4096)
	require.NoError(t, r.RetainWAL())
	r.requireCommits(commit(writer, increment))
	writer.Close()
	r.requireCommits()
	require.NoError(t, r.checkFileIsComplete())

	writer = r.connect()
	r.requireCommits(commit(writer, increment))
	writer.Close()
	r.requireCommits(r.commitAndClose(), r.commitAndClose())
	knownbug.ExpectFailure(t, "a506", "outlives the last close", r.checkFileIsComplete())

	require.NoError(t, r.ReleaseWAL())
	require.NoError(t, r.checkFileIsComplete())
	r.requireCommits()
	r.requireCommits(commit(r.connect(), increment))
}
