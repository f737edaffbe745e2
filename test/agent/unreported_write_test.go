package agent_test

import (
	"bytes"
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

func TestWriteThroughAnOldDescriptorBesideACheckpointIsCaptured(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	d := f.createDatabase("shop", stocksqlite.Python, 4096)
	d.commit("INSERT INTO items VALUES (1, 'the original text')", "PRAGMA wal_checkpoint(TRUNCATE)")
	image, err := os.ReadFile(d.path)
	require.NoError(t, err)
	file, err := os.OpenFile(d.path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	agent := f.startAgent()
	d.waitForBackup()
	d.commit(increment)
	previousTxid := d.waitForBackup().BackupTxid
	d.waitForLock()

	agent.pause()
	d.writer.Run("PRAGMA wal_checkpoint")
	_, err = file.WriteAt([]byte("modified"), int64(bytes.Index(image, []byte("original"))))
	require.NoError(t, err)
	d.writer.Run("PRAGMA shrink_memory", increment)
	expected := d.writer.HashDatabase()
	agent.signal(syscall.SIGCONT)

	status := d.waitForStatus(func(status adminapi.TenantStatus) bool { return status.BackupTxid > previousTxid })
	actual, err := d.restoreHash(status.BackupTxid)
	require.NoError(t, err)
	var violation error
	if actual != expected {
		violation = fmt.Errorf("txid %d differs from the file, with %d uncaptured periods", status.BackupTxid, len(status.Uncaptured))
	}
	knownbug.ExpectFailure(t, "t355", "differs from the file, with 0 uncaptured periods", violation)
}
