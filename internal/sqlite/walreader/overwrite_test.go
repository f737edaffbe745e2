package walreader

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/testsupport/knownbug"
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

func TestOverwriteDirectlyAfterACheckpointResyncs(t *testing.T) {
	r, writer := newReplica(t, stocksqlite.Python, 4096)
	writer.Run("INSERT INTO items (value) VALUES (randomblob(50000))", "PRAGMA wal_checkpoint")
	r.read()
	earlier, err := os.ReadFile(r.path)
	require.NoError(t, err)
	writer.Run(increment, "DELETE FROM items")
	r.read()

	writer.Run("PRAGMA wal_checkpoint")
	require.NoError(t, os.WriteFile(r.path, earlier, 0o600))
	r.read()
	var violation error
	if stocksqlite.HashImage(r.image) != stocksqlite.HashImage(earlier) {
		violation = errors.New("the captured state differs from the overwritten file")
	}
	knownbug.ExpectFailure(t, "t213", "differs from the overwritten file", violation)
}
