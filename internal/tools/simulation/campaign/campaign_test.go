package campaign

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCrashesAndDeadlocksFailOnlyTheirSeeds(t *testing.T) {
	scripts := map[uint64]string{
		1: `printf '\nRESULT {"counts": {"files_compared": 3}}\n'`,
		2: `echo 'panic: example'; exit 2`,
		3: `exec sleep 600`,
		4: `printf '\nRESULT {"violations": [{"kind": "lost_write"}]}\n'; exit 1`,
		5: `exit 0`,
	}
	tracePaths := map[uint64]string{}
	summary, err := Run(t.Context(), Options{
		FirstSeed: 1, SeedCount: len(scripts), Concurrency: len(scripts), Timeout: 5 * time.Second, TraceDirectory: t.TempDir(),
		NewCommand: func(ctx context.Context, seed uint64) *exec.Cmd {
			return exec.CommandContext(ctx, "sh", "-c", "ulimit -c 0; "+scripts[seed])
		},
		OnFailure: func(failure Failure) { tracePaths[failure.Seed] = failure.TracePath },
	})
	require.NoError(t, err)
	assert.Equal(t, 3, summary.Counts["files_compared"])
	assert.Equal(t, 4, summary.FailureCount)
	assert.ElementsMatch(t, []uint64{2, 5}, summary.SeedsByKind["crash"])
	assert.Equal(t, []uint64{3}, summary.SeedsByKind["deadlock"])
	assert.Equal(t, []uint64{4}, summary.SeedsByKind["lost_write"])
	trace, err := os.ReadFile(tracePaths[2])
	require.NoError(t, err)
	assert.Equal(t, "panic: example\n", string(trace))
}
