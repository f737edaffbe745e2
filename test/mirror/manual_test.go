package mirror_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

var (
	commandPattern   = regexp.MustCompile(`(?m)^ *(bilberry .*)$`)
	directoryPattern = regexp.MustCompile(`^bilberry dev .*--dir (\S+)`)
)

// listDocumentedCommands returns the commands under heading in the page name of docs/operate.
func listDocumentedCommands(t *testing.T, name, heading string) (commands []string) {
	page, err := os.ReadFile("../../docs/operate/" + name)
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(page), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range commandPattern.FindAllStringSubmatch(section, -1) {
		commands = append(commands, match[1])
	}
	require.NotEmpty(t, commands, heading)
	return commands
}

func TestDocumentedDrillAndRecoveryWork(t *testing.T) {
	t.Parallel()
	stores := startStores(t, emulator.ProfileNone, 3)
	original, drill := stores[0], stores[2]
	f := startFixtureWithTarget(t, devcluster.Options{NodeCount: 1, StoreURL: original.URL, StoreCredentials: original.Credentials}, stores[1])
	f.createTenant("shop")
	last := f.insertRows("shop", 3)
	token, err := f.admin.CreateToken(t.Context(), "shop", adminapi.TokenRequest{Access: adminapi.AccessReadWrite})
	require.NoError(t, err)
	f.compactTenants("shop")

	terminal := &shell{t, t.TempDir(), append(original.ListEnvironment(),
		"ORIGINAL="+original.URL, "MIRROR="+f.target.URL, "DRILL="+drill.URL)}
	runSteps := func(page string) {
		for _, line := range listDocumentedCommands(t, page, "Steps") {
			if match := directoryPattern.FindStringSubmatch(line); match != nil {
				f.startProcess(terminal.newCommand(line))
				f.requireServedRowCount(filepath.Join(terminal.directory, match[1]), token.Token, 3)
				continue
			}
			terminal.runLine(line)
		}
	}

	address := findFreeAddress(t)
	mirroring := terminal.newCommand(strings.Replace(listDocumentedCommands(t, "mirror.md", "Keep a mirror")[0], "127.0.0.1:9400", address, 1))
	waitForMirror := f.startProcess(mirroring)
	f.waitUntil(func() error {
		_, err := f.restoreFrom(f.target, "shop", selectTxid(last)...)
		return err
	})
	response, err := http.Get("http://" + address + "/metrics")
	require.NoError(t, err)
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	assert.Regexp(t, `(?m)^bilberry_mirror_lag_seconds \d`, string(metrics))
	assert.Contains(t, string(metrics), `bilberry_mirror_outdated_tenants{state="failed"} 0`)
	var listed adminapi.TenantList
	require.NoError(t, runCommand(f.newCommand(f.target, "tenant", "list"), &listed))
	require.Len(t, listed.Tenants, 1)
	require.NoError(t, errors.Join(mirroring.Process.Signal(os.Interrupt), waitForMirror(), f.Nodes[0].Kill()))

	originalKeys, mirroredKeys := f.listSettledETags(f.openSource()), f.listSettledETags(f.openTarget())
	runSteps("drill.md")
	assert.Equal(t, originalKeys, f.listETags(f.openSource(), ""))
	assert.Equal(t, mirroredKeys, f.listETags(f.openTarget(), ""))

	runSteps("lost-region.md")
	record, err := clusterrecord.Read(t.Context(), f.openSource())
	require.NoError(t, err)
	assert.Equal(t, clusterrecord.StateRetired, record.State)
}

// listSettledETags waits for the last requests of a stopped process, which can take effect after its exit.
func (f *fixture) listSettledETags(store objectstore.Store) map[string]string {
	for previous := f.listETags(store, ""); ; {
		time.Sleep(2 * time.Second)
		current := f.listETags(store, "")
		if maps.Equal(previous, current) {
			return current
		}
		previous = current
	}
}

// requireServedRowCount reads and writes the tenant shop of the dev cluster in directory.
func (f *fixture) requireServedRowCount(directory, token string, expected int) {
	var served *client.Client
	f.waitUntil(func() error {
		info, err := devcluster.ReadInfo(directory)
		if err != nil {
			return err
		}
		served = client.New(info.Nodes[0].URL, token, client.Options{})
		result, err := served.ExecuteSQL(f.t.Context(), "shop", "SELECT 1 FROM items")
		if err == nil && len(result.Rows) != expected {
			return fmt.Errorf("found %d rows, expected %d", len(result.Rows), expected)
		}
		return err
	})
	f.requireSuccess(served.ExecuteSQL(f.t.Context(), "shop", insertStatement))
}

func findFreeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}
