package agent_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

// createOtherDatabase makes a closed database at path that differs from every record.
func createOtherDatabase(t *testing.T, path string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	stocksqlite.Open(t, stocksqlite.Python, path, append(stocksqlite.ListSetup(4096),
		"UPDATE counter SET value = 1000", "INSERT INTO items (value) VALUES (randomblob(50000))")...).Close()
}

// requireLaterTxid requires that instant is refused for good, or selects a txid after previous.
func (d *database) requireLaterTxid(instant time.Time, previous chain.Txid) {
	d.t.Helper()
	d.waitUntil(func() error {
		receipt, err := d.admin.ResolvePoint(d.t.Context(), d.name, chain.AtTime(chain.TimeOf(instant)))
		if err == nil {
			require.Greater(d.t, receipt.Txid, previous, "%s selects the former file", instant)
		} else if failure.CodeOf(err) == failure.NotCaptured {
			return nil
		}
		return err
	})
}

func TestPathThatLeadsToAnotherFileResyncs(t *testing.T) {
	t.Parallel()
	// The agent follows current/data/shop.db, which is first/data/shop.db, which is first/files/shop.db.
	for name, change := range map[string]func(root string) error{
		"link to the file": func(root string) error {
			return errors.Join(os.Symlink(root+"/second/data/shop.db", root+"/link"), os.Rename(root+"/link", root+"/first/data/shop.db"))
		},
		"link to an ancestor": func(root string) error {
			return errors.Join(os.Symlink("second", root+"/link"), os.Rename(root+"/link", root+"/current"))
		},
		"renamed ancestor": func(root string) error {
			return errors.Join(os.Rename(root+"/first", root+"/former"), os.Rename(root+"/second", root+"/first"))
		},
	} {
		for _, isClosed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ",closed=", isClosed), func(t *testing.T) {
				t.Parallel()
				f := startFixture(t, 1)
				root := f.directory
				f.directory = root + "/current/data"
				require.NoError(t, errors.Join(os.MkdirAll(root+"/first/data", 0o700), os.Mkdir(root+"/first/files", 0o700),
					os.Symlink("first", root+"/current"), os.Symlink("../files/shop.db", root+"/first/data/shop.db")))
				createOtherDatabase(t, root+"/second/data/shop.db")
				d := f.createDatabase("shop", stocksqlite.Python, 4096)
				f.startAgent()
				previous := d.waitForBackup()
				if isClosed {
					d.writer.Close()
				}
				require.NoError(t, change(root))
				d.requireLaterTxid(time.Now().Add(1100*time.Millisecond), previous.BackupTxid)
				d.open()
				d.commit(increment)
				require.NotEmpty(t, d.waitForBackup().Uncaptured)
			})
		}
	}
}
