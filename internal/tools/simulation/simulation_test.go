package simulation_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/simulation"
	"bilberry.dev/bilberry/internal/tools/simulation/campaign"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/replay"
	"bilberry.dev/bilberry/internal/tools/simulation/trace"
)

// coverageSeedCount is the number of seeds from which a campaign must have covered everything.
const coverageSeedCount = 150

var (
	firstSeed       = flag.Uint64("first-seed", 1, "the first seed of TestSeeds")
	seedCount       = flag.Int("seeds", getDefaultSeedCount(), "the number of seeds of TestSeeds")
	maxFailureCount = flag.Int("max-failures", 20, "the number of failing seeds after which no more start; 0 runs all")
	concurrency     = flag.Int("concurrency", runtime.GOMAXPROCS(0), "the number of seeds at a time")
	seedTimeout     = flag.Duration("seed-timeout", 5*time.Minute,
		"the real time after which a seed counts as a deadlock")
	traceDirectory = flag.String("traces", filepath.Join(os.TempDir(), "bilberry-simulation"),
		"the directory for the traces of failing seeds")
	singleSeed = flag.Uint64("seed", 0, "the seed of TestOneSeed")
	variant    = flag.Uint64("variant", 0, "selects another order of goroutines and other ids for the same seeds")
)

// getDefaultSeedCount allows for the race detector, which multiplies the cost of a seed.
func getDefaultSeedCount() int {
	if info, found := debug.ReadBuildInfo(); found &&
		slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return 16
	}
	if !replay.IsEnabled {
		return 0 // The Go scheduler would choose other schedules in each run, and a failure could not be replayed.
	}
	return 200
}

func newSeedCommand(ctx context.Context, seed uint64) *exec.Cmd {
	command := campaign.NewSeedCommand(ctx, os.Args[0], seed)
	command.Args = append(command.Args, fmt.Sprintf("-variant=%d", *variant))
	return command
}

func TestSeeds(t *testing.T) {
	if *singleSeed != 0 {
		t.Skip("-seed selects TestOneSeed")
	}
	if *seedCount == 0 {
		t.Skip("make test-seeds runs this test with exact replay; -seeds runs it without")
	}
	summary, err := campaign.Run(t.Context(), campaign.Options{
		FirstSeed: *firstSeed, SeedCount: *seedCount, Concurrency: *concurrency, Timeout: *seedTimeout,
		TraceDirectory: *traceDirectory, MaxFailureCount: *maxFailureCount,
		NewCommand: newSeedCommand,
		OnFailure: func(failure campaign.Failure) {
			for _, violation := range slices.CompactFunc(failure.Violations, func(a, b history.Violation) bool {
				return a.Kind == b.Kind
			}) {
				t.Errorf("%s %s: %.700s", failure.TracePath, violation.Kind,
					strings.ReplaceAll(violation.Detail, "\n", " "))
			}
		},
	})
	require.NoError(t, err)
	t.Log(summary)
	assert.Greater(t, summary.Counts["files_compared"], 0)
	if summary.SeedCount >= coverageSeedCount {
		for _, name := range simulation.ListRequiredCounts() {
			assert.Positive(t, summary.Counts[name], "no seed covered %s", name)
		}
	}
}

// TestOneSeed writes the trace of -seed to the standard output.
func TestOneSeed(t *testing.T) {
	if *singleSeed == 0 {
		t.Skip("TestSeeds runs this test with -seed")
	}
	t.Setenv("GODEBUG", trace.Setting)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	scheduleSeed := *singleSeed ^ (*variant << 40)
	cryptotest.SetGlobalRandom(t, scheduleSeed)
	synctest.Test(t, func(t *testing.T) {
		replay.Start(scheduleSeed)
		result := simulation.Run(t.Context(), *singleSeed, os.Stdout)
		require.NoError(t, campaign.WriteResult(os.Stdout, result))
		assert.Zero(t, len(result.Violations), "the number of violations")
	})
}
