// Package install_test follows docs/operate/operations.md outside the checkout, with the command line only.
package install_test

import (
	"bytes"
	"debug/elf"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

const checkoutDirectory = "../.."

var isEnabled = flag.Bool("install", false, "run the installation tests, which build release archives")

func skipUnlessEnabled(t *testing.T) {
	if !*isEnabled {
		t.Skip("run make test-install")
	}
}

// runProgram returns the standard output of a program, which must succeed. A nil environment is inherited.
func runProgram(t *testing.T, directory string, environment []string, program string, arguments ...string) string {
	t.Helper()
	var stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir, command.Env, command.Stderr = directory, environment, &stderr
	output, err := command.Output()
	require.NoError(t, err, "%s\n%s%s", command, output, &stderr)
	return string(output)
}

func checkInstallation(t *testing.T, directory string) {
	binary := filepath.Join(directory, "bilberry")
	t.Run("demo", func(t *testing.T) {
		t.Setenv("BILBERRY_DEV_DIR", t.TempDir()) // The demo must use only its own cluster.
		require.Contains(t, runProgram(t, directory, nil, "scripts/demo.sh", binary), "byte-identical")
	})
	t.Run("emulator", func(t *testing.T) {
		store := emulatortest.Start(t, emulator.ProfileNone, 1)
		checkBackupAndRecovery(t, binary, devcluster.StoreInfo{URL: store.URL, Credentials: emulatortest.Credentials})
	})
	t.Run("external store", func(t *testing.T) { checkBackupAndRecovery(t, binary, clustertest.ReserveExternalStore(t)) })
}

func TestReleaseArchive(t *testing.T) {
	skipUnlessEnabled(t)
	const version = "v0.0.0-test"
	directory, name := t.TempDir(), "bilberry-"+version+"-linux-"+runtime.GOARCH
	runProgram(t, checkoutDirectory, nil, "make", "dist", "VERSION="+version, "DIST_DIRECTORY="+directory, "DIST_ARCHITECTURES="+runtime.GOARCH)
	runProgram(t, directory, nil, "sha256sum", "--check", "SHA256SUMS")
	runProgram(t, directory, nil, "tar", "xzf", name+".tar.gz")
	directory = filepath.Join(directory, name)
	require.Contains(t, runProgram(t, directory, nil, "./bilberry", "version"), version)

	executable, err := elf.Open(filepath.Join(directory, "bilberry"))
	require.NoError(t, err)
	defer executable.Close()
	require.Nil(t, executable.Section(".interp"), "the executable is not static")

	t.Run("systemd unit", func(t *testing.T) { checkSystemdUnit(t, directory) })
	checkInstallation(t, directory)
}

func checkSystemdUnit(t *testing.T, directory string) {
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip("systemd-analyze is not on PATH")
	}
	unit, err := os.ReadFile(filepath.Join(directory, "deploy/systemd/bilberry.service"))
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "bilberry.service")
	require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(unit), "/usr/local/bin", directory)), 0o644))
	runProgram(t, directory, nil, "systemd-analyze", "verify", "--recursive-errors=no", path)
}

func TestGitClone(t *testing.T) {
	skipUnlessEnabled(t)
	source, err := filepath.Abs(checkoutDirectory)
	require.NoError(t, err)
	directory := t.TempDir()
	runProgram(t, directory, nil, "git", "clone", "file://"+source, ".")
	runProgram(t, directory, nil, "make", "build")
	checkInstallation(t, directory)
}
