package mirror_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

// shell runs command lines in one directory, with no credentials except those in variables.
type shell struct {
	t         *testing.T
	directory string
	variables []string
}

func (s *shell) newCommand(line string) *exec.Cmd {
	command := exec.CommandContext(s.t.Context(), "sh", "-c", "exec "+line)
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	command.Dir, command.Env = s.directory, slices.Concat(os.Environ(), []string{
		"PATH=" + filepath.Dir(
			clustertest.BuildBinary(s.t),
		),
		"AWS_EC2_METADATA_DISABLED=true",
		"BILBERRY_TOKEN_KEYS=" + tokenKey,
	}, s.variables)
	return command
}

func (s *shell) runLine(line string) string {
	output, err := s.newCommand(line).CombinedOutput()
	require.NoError(s.t, err, "%s\n%s", line, output)
	return string(output)
}

// startDevCluster runs line, a `bilberry dev` in the default directory, and makes that the fixture's cluster.
func (f *fixture) startDevCluster(terminal *shell, line string) (stop func()) {
	command := terminal.newCommand(line)
	waitForExit := f.startProcess(command)
	f.Cluster = &devcluster.Cluster{Directory: filepath.Join(terminal.directory, devcluster.DefaultDirectory)}
	f.waitUntil(func() (err error) {
		f.Info, err = devcluster.ReadInfo(f.Directory)
		return err
	})
	f.admin, f.target = client.New(f.Info.Nodes[0].URL, f.Info.AdminToken, client.Options{}), f.Info.Mirror.Store
	return func() { require.NoError(f.t, errors.Join(command.Process.Signal(os.Interrupt), waitForExit())) }
}

func TestDevelopmentClusterWithAMirrorRunsTheDocumentedRepairAndMove(t *testing.T) {
	t.Parallel()
	f, terminal := &fixture{t: t, histories: map[chain.TenantID][]state{}}, &shell{t: t, directory: t.TempDir()}
	stop := f.startDevCluster(terminal, "bilberry dev --mirror --nodes 1 --port 0 --store-profile none")
	original, mirrored := f.Info.Store.URL, f.target.URL
	terminal.variables = []string{"ORIGINAL=" + original, "OLD=" + original, "MIRROR=" + mirrored, "NEW=" + mirrored}
	config, err := os.ReadFile(filepath.Join(f.Directory, "node-1", "config.yaml"))
	require.NoError(t, err)
	require.NotContains(t, string(config), f.target.SecretAccessKey)
	id := f.importTenant("shop")
	token, err := f.admin.CreateToken(t.Context(), "shop", adminapi.TokenRequest{Access: adminapi.AccessReadWrite})
	require.NoError(t, err)
	last := f.publishRows("shop", 3)
	f.waitUntil(func() error { return f.tryRestoreFromAnyBranch(id, last) })
	assert.Contains(t, terminal.runLine(`bilberry tenant list --store "$MIRROR"`), "shop")

	fleet, err := f.admin.GetFleet(t.Context())
	require.NoError(t, err)
	require.Len(t, fleet.Mirrors, 1)
	require.Positive(t, fleet.Mirrors[0].Status.TenantCount)
	require.NoError(t, syscall.Kill(f.Info.Mirror.PID, syscall.SIGKILL))
	fleet, err = f.admin.GetFleet(t.Context())
	require.NoError(t, err)
	require.NotEmpty(t, fleet.Mirrors[0].Error)

	require.NoError(t, f.openSource().Delete(t.Context(), readImage(t, f.openTarget()).listDataKeys()[0]))
	assert.Contains(
		t,
		terminal.runLine(listDocumentedCommands(t, "mirror.md", "Repair the original")[0]),
		"1 copied back",
	)

	commands := listDocumentedCommands(t, "move.md", "Steps")
	for _, line := range commands[:len(commands)-1] {
		terminal.runLine(line)
	}
	stop()
	stop = f.startDevCluster(terminal, commands[len(commands)-1])
	require.Equal(t, mirrored, f.Info.Store.URL)
	f.requireServedRowCount(f.Directory, token.Token, 3)
	stop()
	output, err := terminal.newCommand("bilberry dev --mirror=false").CombinedOutput()
	require.Error(t, err)
	assert.Contains(t, string(output), "has moved to its second emulator")
}
