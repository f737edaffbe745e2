package cli_test

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

const selectOrders = "SELECT item FROM orders"

func TestRecoverADroppedTable(t *testing.T) {
	s, _ := startShop(t)
	before := runJSON[adminapi.Receipt](s, "tenant", "export", "shop", "-o", "before.db")
	s.run("sql", "shop", "DROP TABLE orders")

	typedTime := before.Timestamp.Format("2006-01-02 15:04:05.999999999 UTC")
	assert.Equal(t, before, runJSON[adminapi.ForkResult](s, "tenant", "fork", "shop", "copy", "--timestamp", typedTime).Receipt)
	s.run("tenant", "export", "copy", "-o", "fork.db")
	s.run("tenant", "export", "shop", "-o", "point.db", "--txid", "2")
	s.run("restore", "shop", "--output", "store.db", "--txid", "2")

	s.requireFailure(2, "--force", "tenant", "restore", "shop", "--txid", "2")
	assert.Equal(t, before, runJSON[adminapi.Receipt](s, "tenant", "restore", "shop", "--txid", "2", "--dry-run"))
	assert.Contains(t, s.run("tenant", "restore", "shop", "--txid", "2", "--force"), "restore shop --txid 3 --force")
	s.run("tenant", "export", "shop", "-o", "restored.db")
	for _, name := range []string{"fork.db", "point.db", "store.db", "restored.db"} {
		assert.Equal(t, s.readFile("before.db"), s.readFile(name), name)
	}
	s.run("tenant", "restore", "shop", "--txid", "3", "--force")
	s.requireFailure(1, "no such table", "sql", "shop", selectOrders)
	s.requireFailure(4, `"code":"point_expired"`, "tenant", "fork", "shop", "old", "--timestamp", "2 days ago", "--json")
}

func TestTenantLifecycle(t *testing.T) {
	s, _ := startShop(t)
	s.requireFailure(8, "shop", "tenant", "create", "shop")
	assert.EqualValues(t, 2, runJSON[adminapi.TenantStatus](s, "tenant", "sync", "shop").BackupTxid)
	s.run("tenant", "compact", "shop")
	assert.Contains(t, s.run("tenant", "set-retention", "shop", "1000h"), "1000h")
	s.requireFailure(2, "--force", "tenant", "set-retention", "shop", "999h")
	generation := runJSON[adminapi.TenantStatus](s, "tenant", "snapshot", "shop").Generation
	assert.Contains(t, s.run("tenant", "chain", "shop"), "Generation "+generation)
	assert.Contains(t, s.run("verify", "shop"), "No damage")
	assert.Contains(t, s.run("verify", "shop", "--from-txid", "1", "--to-txid", "1"), "No damage")
	for expected, flags := range map[string][]string{
		"expected at most to_txid 1":      {"--from-txid", "2", "--to-txid", "1"},
		"expected a non-negative integer": {"--to-txid", ""},
		"is not an intact copy":           {"--manifest", "commands_test.go"},
	} {
		if flags[0] == "--manifest" {
			flags[1], _ = filepath.Abs(flags[1])
		}
		_, stderr := s.runWithExitCode(2, append([]string{"verify", "shop"}, flags...)...)
		assert.Contains(t, stderr, expected)
	}
	assert.Contains(t, s.run("tenant", "status", "shop"), "txid 0 to 2")
	assert.Contains(t, s.run("__complete", "tenant", "status", ""), "shop\n")

	s.requireFailure(2, "--force", "tenant", "delete", "shop")
	s.run("tenant", "delete", "shop", "--force")
	s.requireFailure(3, "deleted", "tenant", "status", "shop")
	assert.NotContains(t, s.run("tenant", "list"), "shop")
	assert.Contains(t, s.run("tenant", "list", "--deleted"), "shop")
	s.run("tenant", "restore", "shop", "--force")
	assert.Equal(t, "item\ntea; green\n", s.run("sql", "shop", selectOrders))
}

func TestDeleteOutputFindsTheBackupAfterTheNameIsReused(t *testing.T) {
	s, _ := startShop(t)
	s.run("tenant", "export", "shop", "-o", "expected.db")
	_, arguments, found := strings.Cut(s.run("tenant", "delete", "shop", "--force"), "bilberry restore")
	require.True(t, found)
	s.run("tenant", "create", "shop")
	s.run(strings.Fields("restore" + arguments)...)
	assert.Equal(t, s.readFile("expected.db"), s.readFile("shop.db"))
}

func TestTimestampIsShownAsParsed(t *testing.T) {
	s, _ := startShop(t)
	arguments := []string{"restore", "shop", "--dry-run", "--timestamp", "2020-03-01 14:03 +01:00"}
	s.requireFailure(4, `--timestamp "2020-03-01 14:03 +01:00" is 2020-03-01T13:03:00Z`, arguments...)
	_, stderr := s.runWithExitCode(4, append(arguments, "--json")...)
	assert.True(t, json.Valid([]byte(stderr)))
}

func TestTenantListIsInNameOrder(t *testing.T) {
	s, _ := startShop(t)
	s.run("tenant", "create", "shop-before")
	assert.Regexp(t, `\nshop .*\nshop-before `, s.run("tenant", "list"))
}

func TestTenantListByPrefix(t *testing.T) {
	s, cluster := startShop(t)
	for _, name := range []string{"a", "sho", "shoo", "shop-1", "shop.2", "shop0", "shopz", "shoq", "z"} {
		s.run("tenant", "create", name)
	}
	admin := client.New(cluster.Nodes[0].URL, cluster.Info.AdminToken, client.Options{})
	for prefix, expected := range map[string][]string{
		"shop": {"shop-1", "shop.2", "shop", "shop0", "shopz"}, "shop-": {"shop-1"}, "shop0": {"shop0"}, "z": {"z"}, "t": nil, "../": nil,
	} {
		for _, cursor := range []string{"", "a"} {
			var names []string
			for isLastPage := false; !isLastPage; isLastPage = cursor == "" {
				page, err := client.Call[adminapi.TenantList](t.Context(), admin, http.MethodGet, "/v1/tenants?limit=2&prefix="+prefix+"&cursor="+cursor, nil)
				require.NoError(t, err)
				for _, tenant := range page.Tenants {
					names = append(names, tenant.Name)
				}
				cursor = page.NextCursor
			}
			assert.Equal(t, expected, names, prefix)
		}
	}
	assert.Len(t, runJSON[adminapi.TenantList](s, "tenant", "list", "--prefix", "shop").Tenants, 5)
	assert.Equal(t, "shop-1\n:4\n", s.run("__complete", "tenant", "status", "shop-"))
}

func TestCompletion(t *testing.T) {
	s, _ := startShop(t)
	s.run("tenant", "delete", "shop", "--force")
	for line, expected := range map[string]string{
		"tenant restore":                  "shop\n",
		"tenant status --deleted":         "shop\n",
		"tenant sync":                     "",
		"restore":                         "shop\n",
		"restore shop --txid":             "",
		"token create shop --access":      "read_only\nread_write\nowner\nagent\n",
		"tenant create new --auto-vacuum": "none\nfull\nincremental\n",
	} {
		const noFileDirective = ":4\n"
		assert.Equal(t, expected+noFileDirective, s.run(strings.Split("__complete "+line+" ", " ")...), line)
	}
}

func TestSyncStatesWhatItWaitsForDuringAStoreOutage(t *testing.T) {
	s, cluster := startShop(t)
	require.NoError(t, cluster.Emulator.SetFaults(t.Context(), 1, emulator.Rule{Fault: emulator.FaultUnavailable}))
	s.run("sql", "shop", "DELETE FROM orders")
	running := s.startCommand(nil, "tenant", "sync", "shop")
	running.readUntil("Waiting for the commits of shop to reach the object store")
	require.NoError(t, cluster.Emulator.ClearFaults(t.Context()))
	running.readUntil("backed up through txid 3")
	running.requireExitCode(0)
}

func TestImportAndExportProtectFiles(t *testing.T) {
	s, _ := startShop(t)
	s.writeFile("shop.db", []byte("existing content"))
	s.requireFailure(8, "--force", "tenant", "export", "shop", "-o", "shop.db")
	s.requireFailure(3, "absent", "tenant", "export", "absent", "-o", "shop.db", "--force")
	assert.Equal(t, "existing content", string(s.readFile("shop.db")))
	s.requireFailure(2, "SQLite", "tenant", "import", "copy", "shop.db")
	entries, err := os.ReadDir(s.directory)
	require.NoError(t, err)
	assert.Len(t, entries, 2, "expected no temporary file")

	s.run("tenant", "export", "shop", "-o", "shop.db", "--force")
	s.run("tenant", "import", "copy", "shop.db")
	assert.Contains(t, s.run("sql", "copy", selectOrders), "tea")
	s.writeFile("shop.db-wal", []byte("frames"))
	s.requireFailure(2, "may lack transactions", "tenant", "import", "second", "shop.db")
	s.requireFailure(8, "shop.db-wal", "tenant", "export", "shop", "-o", "shop.db", "--force")
}

func TestSQLScripts(t *testing.T) {
	s, _ := startShop(t)
	assert.JSONEq(t, `[{"columns": ["a", "b", "c", "d"], "rows": [[1, null, {"base64": "AP8="}, "+Inf"]], "affected_row_count": 0, "txid": 2}]`,
		s.withInput("SELECT 1 a, NULL b, x'00ff' c, 1e999 d;\r\n").run("sql", "shop", "--json"))
	s.requireFailure(2, "rolled back", "sql", "shop", "BEGIN; DELETE FROM orders")
	s.requireFailure(1, "statement 2", "sql", "shop", "SELECT 1; SELEKT 2; DELETE FROM orders")
	s.withInput("\nDELETE FROM orders;\nSELECT 'caf\xe9'").requireFailure(2, "byte 0xe9 at offset 32 (line 3)", "sql", "shop")
	s.requireFailure(2, "not valid UTF-8", "sql", "shop", "DELETE FROM orders; SELECT 'caf\xe9'")
	assert.Contains(t, s.run("sql", "shop", "SELECT hex('\ufffd')"), "EFBFBD")
	assert.Contains(t, s.run("sql", "shop", selectOrders), "tea")
}

func TestTokens(t *testing.T) {
	s, _ := startShop(t)
	token := s.run("token", "create", "shop", "--expires-in", "1h")
	s.run("token", "create", "shop", "--expires-in", "30d")
	s.requireFailure(2, "--expires-in is", "token", "create", "shop", "--expires-in", "")
	reader := s.withEnvironment("BILBERRY_TOKEN=" + token)
	reader.run("sql", "shop", selectOrders)
	reader.requireFailure(1, "read", "sql", "shop", "DELETE FROM orders")
	reader.requireFailure(7, "requires owner access", "tenant", "status", "shop")
	assert.Contains(t, s.run("token", "revoke", "shop", "--id", "4ZP7QK2M5XH3TJ6WBN7RYC2DLF"), "not checked against issued tokens")
	s.writeFile("reader.token", []byte("\ufeff"+token))
	s.run("sql", "shop", selectOrders, "--token-file", "reader.token")
	s.withInput("\ufeff"+token).run("token", "revoke", "shop", "--stdin")
	reader.requireFailure(7, "revoked", "sql", "shop", selectOrders)

	s.writeFile("owner.token", []byte(s.run("token", "create", "shop", "--access", "owner")))
	fork := runJSON[adminapi.ForkResult](s, "tenant", "fork", "shop", "copy", "--token-file", "owner.token")
	s.withEnvironment("BILBERRY_TOKEN="+fork.Token).run("sql", "copy", "DELETE FROM orders")
	s.run("sql", "copy", selectOrders, "--token-file", "owner.token")
	assert.NotContains(t, s.run("tenant", "fork", "shop", "logged", "--token-file", "owner.token"), "eyJ", "the text has a token")
	s.run("tenant", "fork", "shop", "staging")
	s.requireFailure(7, "valid only for", "sql", "staging", selectOrders, "--token-file", "owner.token")
}

func TestVerifyNamesTheDamagedObjectAndRepairs(t *testing.T) {
	s, cluster := startShop(t)
	s.run("tenant", "snapshot", "shop")
	var key string
	for _, object := range runJSON[struct{ Objects []struct{ Key, Kind string } }](s, "restore", "shop", "--output", "shop.db").Objects {
		if object.Kind == "snapshot" {
			key = object.Key
		}
	}
	require.NoError(t, cluster.Emulator.Damage(t.Context(), emulator.Damage{Key: key, Action: "delete"}))
	stdout, _ := s.runWithExitCode(5, "verify", "shop")
	assert.Contains(t, stdout, "DAMAGED  "+key)
	s.run("restore", "shop", "--output", "repaired.db")
	assert.Equal(t, s.readFile("shop.db"), s.readFile("repaired.db"))
}

func TestNodeCommands(t *testing.T) {
	// Three nodes remain after the drain, which each log needs for its two replicas.
	s, cluster := startShopWithOptions(t, devcluster.Options{NodeCount: 4})
	assert.Contains(t, s.run("doctor"), "store conditions")
	first := cluster.Nodes[0]
	s.requireFailure(3, "absent", "tenant", "move", "shop", "absent")
	assert.Equal(t, first.ID, runJSON[adminapi.TenantStatus](s, "tenant", "move", "shop", first.ID).Owner)
	s.requireFailure(8, first.ID, "node", "accept-loss", first.ID, "--force")
	assert.Equal(t, 1, runJSON[adminapi.DrainResult](s, "node", "drain", first.ID).MovedCount)
	assert.Contains(t, s.run("node", "list"), "draining")
	require.NoError(t, first.Stop())
	assert.Contains(t, s.run("sql", "shop", selectOrders), "tea")
	assert.Contains(t, s.run("doctor"), "3 healthy", "a drained node may be stopped")
	s.requireFailure(2, "machine that may return", "node", "remove", first.ID)
	s.requireFailure(8, "answers at", "node", "remove", cluster.Nodes[2].ID, "--force")
	assert.Contains(t, s.run("node", "remove", first.ID, "--force"), "Removed "+first.ID)
	assert.NotContains(t, s.run("node", "list"), "unreachable")
	require.NoError(t, cluster.Nodes[1].Kill())
	stdout, _ := s.runWithExitCode(1, "doctor")
	assert.Contains(t, stdout, cluster.Nodes[1].ID+": unreachable")
}

func TestAcceptLossAfterEveryDiskIsLost(t *testing.T) {
	s, cluster := startShop(t)
	owner := runJSON[adminapi.TenantStatus](s, "tenant", "sync", "shop").Owner
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Kill())
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.EraseDisk())
		require.NoError(t, node.Start())
		require.Eventually(t, func() bool {
			return s.newCommand(t.Context(), "node", "list", "--url", node.URL).Run() == nil
		}, commandTimeout, 50*time.Millisecond)
	}
	assert.Regexp(t, `(?s)shop +2\n.*Nothing was changed`, s.run("node", "accept-loss", owner, "--dry-run"))
	for _, node := range cluster.Nodes {
		s.run("node", "accept-loss", node.ID, "--force")
	}
	for _, node := range cluster.Nodes {
		require.NoError(t, node.WaitReady(t.Context()))
	}
	assert.Contains(t, s.run("sql", "shop", selectOrders), "tea")
}
