// Package scenario runs a test of whole nodes under simulated time, in a process of its own.
//
// In the build of package replay, the schedule of goroutines and every random value depend only on
// the seed, so a scenario has the same trace and result in every run of one commit.
package scenario

import (
	"cmp"
	"crypto/rand"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"testing/cryptotest"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/simulation/replay"
	"bilberry.dev/bilberry/internal/tools/simulation/trace"
)

const (
	// SeedVariable selects another schedule than that of seed 1.
	SeedVariable = "BILBERRY_SCENARIO_SEED"
	// childVariable is set in the process that runs one scenario.
	childVariable = "BILBERRY_SCENARIO_CHILD"
	endMarker     = "the scenario has ended"
)

// Run calls steps in a child process, because the nodes share the default logger, and libraries keep channels
// of the synctest bubble. It makes t parallel. A failure shows the trace of that process.
func Run(t *testing.T, steps func(*testing.T, *trace.Trace)) {
	if !IsChild() {
		t.Parallel()
		RecordTrace(t)
		return
	}
	seed, err := strconv.ParseUint(cmp.Or(os.Getenv(SeedVariable), "1"), 10, 64)
	require.NoError(t, err, SeedVariable)
	cryptotest.SetGlobalRandom(t, seed)
	synctest.Test(t, func(t *testing.T) {
		replay.Start(seed)
		events := trace.New(os.Stdout)
		slog.SetDefault(events.NewLogger())
		steps(t, events)
		events.Printf("test", "%s after %d scheduling decisions", endMarker, replay.CountDecisions())
	})
}

// IsChild reports whether this process runs one scenario. The parent tests of that scenario must not be parallel.
func IsChild() bool { return os.Getenv(childVariable) != "" }

// RecordTrace runs the scenario of t in a child process with the added environment, and returns its output.
func RecordTrace(t *testing.T, environment ...string) string {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+pattern, "-test.timeout=15m")
	// Temporary names come from the seed, so processes cannot share a directory.
	command.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+createTemporaryDirectory(t),
		"GODEBUG="+trace.Setting, "AWS_EC2_METADATA_DISABLED=true")
	if replay.IsEnabled {
		command.Env = append(command.Env, "GOMAXPROCS=1", "GOGC=400")
	}
	command.Env = append(command.Env, environment...)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), endMarker)
	return string(output)
}

// createTemporaryDirectory returns a path of a fixed length, unlike t.TempDir, since lengths can change a schedule.
func createTemporaryDirectory(t *testing.T) string {
	directory := filepath.Join(os.TempDir(), "scenario-"+rand.Text())
	require.NoError(t, os.Mkdir(directory, 0o700))
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}
