package agent_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/testsupport/stocksqlite"
)

// hashRowsAfter returns a hash of the rows that script leaves in a copy of txid.
func (d *database) hashRowsAfter(txid chain.Txid, script string) string {
	var image bytes.Buffer
	_, err := d.admin.DownloadPoint(d.t.Context(), d.name, chain.AtTxid(txid), &image)
	require.NoError(d.t, err)
	path := filepath.Join(d.t.TempDir(), "copy")
	require.NoError(d.t, os.WriteFile(path, image.Bytes(), 0o600))
	command := exec.CommandContext(d.t.Context(), "sqlite3", "-bail", path)
	command.Stdin = bytes.NewBufferString(script + ".sha3sum\n")
	output, err := command.CombinedOutput()
	require.NoError(d.t, err, "%s", output)
	return string(output)
}

func TestDiffOfCapturedCommitsLeadsFromOnePointToTheOther(t *testing.T) {
	t.Parallel()
	stocksqlite.RunWithEach(t, func(t *testing.T, program stocksqlite.Program) {
		f, random := startFixture(t, 1), newRandom(t)
		d := f.createDatabase("shop", program, 512<<random.IntN(8))
		f.startAgent()
		d.waitForBackup()
		d.commitRandomly(random, 40, true)
		last := d.waitForBackup().BackupTxid
		require.NotEqual(t, d.hashRowsAfter(0, ""), d.hashRowsAfter(last, ""))
		for _, txids := range [][2]chain.Txid{{0, last}, {last, last / 2}, {last - 1, last}, {last / 3, last/3 + 2}} {
			script := ""
			for page, err := range f.admin.ReadDiffPages(t.Context(), d.name, adminapi.DiffQuery{From: chain.AtTxid(txids[0]), To: chain.AtTxid(txids[1]), IsSQL: true}) {
				require.NoError(t, err)
				script += page.SQL
			}
			require.Equal(t, d.hashRowsAfter(txids[1], ""), d.hashRowsAfter(txids[0], script), "txids %v", txids)
		}
	})
}
