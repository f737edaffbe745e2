package mutations

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/overlay"
	"bilberry.dev/bilberry/internal/tools/simulation/campaign"
	"bilberry.dev/bilberry/internal/tools/simulation/replay/toolchain"
)

var (
	isEnabled       = flag.Bool("mutations", false, "plant the bugs in testdata")
	seedCount       = flag.Int("seeds", 500, "the most seeds of the simulation for one bug; 0 skips the simulation")
	maxFailureCount = flag.Int("max-failures", 3, "the number of failing seeds after which no more start; 0 runs all")
	concurrency     = flag.Int("concurrency", runtime.GOMAXPROCS(0), "the number of seeds at a time")
	simulatesMisses = flag.Bool("misses", false, "also simulate the bugs that the simulation is expected to miss")
)

var failedTestPattern = regexp.MustCompile(`(?m)^(?:--- FAIL: |\s+running tests:\s+)(\w+)`)

// runForEachMutation calls check in a subtest for each file in testdata.
func runForEachMutation(t *testing.T, check func(*testing.T, mutation, overlay.Overlay)) {
	t.Chdir("../..")
	paths, err := filepath.Glob("test/mutations/testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			parsed, files := loadMutation(t, path)
			check(t, parsed, files)
		})
	}
}

func TestEveryMutationApplies(t *testing.T) {
	runForEachMutation(t, func(t *testing.T, _ mutation, files overlay.Overlay) { assert.NotEmpty(t, files) })
}

func TestEveryPlantedBugIsCaught(t *testing.T) {
	if !*isEnabled {
		t.Skip("make test-mutations runs this test")
	}
	buildOriginal := sync.OnceValue(func() string { return buildSimulation(t, overlay.Overlay{}) })
	runForEachMutation(t, func(t *testing.T, parsed mutation, files overlay.Overlay) {
		testName := findCatchingTest(t, parsed.packages, files)
		if assert.NotEmpty(t, testName, "the tests of %v pass", parsed.packages) {
			t.Log("caught by", testName)
		}
		if *seedCount == 0 || parsed.isExpectedMiss && !*simulatesMisses {
			return
		}
		if countCatchingSeeds(t, buildOriginal(), buildSimulation(t, files)) == 0 && !parsed.isExpectedMiss {
			t.Errorf("no seed catches the bug, and its file lacks the line %q", expectedMissLine)
		}
	})
}

func loadMutation(t *testing.T, path string) (parsed mutation, files overlay.Overlay) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	parsed, err = parseMutation(string(text))
	require.NoError(t, err)
	rootDirectory, err := os.Getwd()
	require.NoError(t, err)
	files = overlay.Overlay{}
	require.NoError(t, files.Apply(rootDirectory, parsed.edits...))
	return parsed, files
}

// runGoTest passes files in GOFLAGS, so that they also apply to an executable that a test builds.
func runGoTest(t *testing.T, files overlay.Overlay, arguments ...string) (output string, err error) {
	indexPath, err := files.Write(t.TempDir())
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "go", append([]string{"test", "-vet=off"}, arguments...)...)
	command.Env = append(os.Environ(), fmt.Sprintf("GOFLAGS=%s -overlay=%s", readGoFlags(t), indexPath))
	combined, err := command.CombinedOutput()
	return string(combined), err
}

func readGoFlags(t *testing.T) string {
	flags, err := exec.CommandContext(t.Context(), "go", "env", "GOFLAGS").Output()
	require.NoError(t, err)
	return strings.TrimSpace(string(flags))
}

// findCatchingTest returns a test that fails twice with files and passes without them, or "".
func findCatchingTest(t *testing.T, packages []string, files overlay.Overlay) string {
	for _, packagePath := range packages {
		runTests := func(files overlay.Overlay, selection string) (string, error) {
			return runGoTest(t, files, "-count=1", "-failfast", "-timeout=10m", selection, packagePath)
		}
		var unreliableNames []string
		for {
			output, err := runTests(files, "-skip=^("+strings.Join(unreliableNames, "|")+")$")
			if err == nil {
				break
			}
			require.NotRegexp(t, `\[(build|setup) failed]`, output)
			// A panic outside a test's goroutine names no test.
			testName := "Test.*"
			if match := failedTestPattern.FindStringSubmatch(output); match != nil {
				testName = match[1]
			}
			_, mutatedErr := runTests(files, "-run=^"+testName+"$")
			_, originalErr := runTests(overlay.Overlay{}, "-run=^"+testName+"$")
			if mutatedErr != nil && originalErr == nil {
				return packagePath + " " + testName
			}
			t.Logf("%s does not count: its failure does not depend on the bug alone", testName)
			unreliableNames = append(unreliableNames, testName)
		}
	}
	return ""
}

func buildSimulation(t *testing.T, files overlay.Overlay) (binaryPath string) {
	combined, err := toolchain.BuildOverlay(t.Context())
	require.NoError(t, err)
	maps.Copy(combined, files)
	binaryPath = filepath.Join(t.TempDir(), "simulation.test")
	output, err := runGoTest(t, combined, "-c", "-o", binaryPath, "-tags=replay", "./internal/tools/simulation")
	require.NoError(t, err, output)
	return binaryPath
}

// countCatchingSeeds counts the seeds that fail in mutatedBinary and pass in originalBinary.
func countCatchingSeeds(t *testing.T, originalBinary, mutatedBinary string) int {
	mutated := runSeeds(t, mutatedBinary, 1, *seedCount)
	seeds := slices.Concat(slices.Collect(maps.Values(mutated.SeedsByKind))...)
	slices.Sort(seeds)
	seeds = slices.DeleteFunc(slices.Compact(seeds), func(seed uint64) bool {
		return runSeeds(t, originalBinary, seed, 1).FailureCount > 0
	})
	t.Logf("caught by %d of %d seeds: %v", len(seeds), mutated.SeedCount, mutated.SeedsByKind)
	return len(seeds)
}

func runSeeds(t *testing.T, binaryPath string, firstSeed uint64, seedCount int) *campaign.Summary {
	summary, err := campaign.Run(t.Context(), campaign.Options{
		FirstSeed: firstSeed, SeedCount: seedCount, MaxFailureCount: *maxFailureCount, Concurrency: *concurrency,
		Timeout: 5 * time.Minute, TraceDirectory: t.TempDir(), OnFailure: func(campaign.Failure) {},
		NewCommand: func(ctx context.Context, seed uint64) *exec.Cmd {
			return campaign.NewSeedCommand(ctx, binaryPath, seed)
		},
	})
	require.NoError(t, err)
	return summary
}
