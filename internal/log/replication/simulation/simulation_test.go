package simulation

import (
	"errors"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/testsupport/testenv"
)

func TestSeedsPreserveSafetyAndLiveness(t *testing.T) {
	firstSeed, seedCount := testenv.ReadUint(t, "BILBERRY_SIMULATION_FIRST_SEED", 0), testenv.ReadUint(t, "BILBERRY_SIMULATION_SEEDS", 300)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var mutex sync.Mutex
	var total Result
	for seed := firstSeed; seed < firstSeed+seedCount; seed++ {
		group.Go(func() error {
			result, err := Run(seed, NoDefect)
			if err != nil {
				t.Log(err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			total.Events += result.Events
			total.AcknowledgedBytes += result.AcknowledgedBytes
			total.ConfirmedRounds += result.ConfirmedRounds
			total.Seals += result.Seals
			total.ReplicaChanges += result.ReplicaChanges
			total.DamagedFrames += result.DamagedFrames
			total.ReplacedMachines += result.ReplacedMachines
			return err
		})
	}
	err := group.Wait()
	t.Logf("%d seeds: %+v", seedCount, total)
	require.NoError(t, err)
	if seedCount >= 100 {
		require.Positive(t, min(total.AcknowledgedBytes, total.ConfirmedRounds, total.Seals, total.ReplicaChanges, total.DamagedFrames))
	}
}

func TestSeedDeterminesRun(t *testing.T) {
	for seed := range uint64(10) {
		expected, err := Run(seed, NoDefect)
		require.NoError(t, err)
		actual, err := Run(seed, NoDefect)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestDefectsAreDetected(t *testing.T) {
	const maxSeedCount = 5000
	for name, testCase := range map[string]struct {
		defect   Defect
		expected error
	}{
		"removed fence loses a write":            {RemovedFence, ErrLostWrite},
		"removed fence allows a stale read":      {RemovedFence, ErrStaleRead},
		"skipped fsync loses a write":            {SkippedFsync, ErrLostWrite},
		"trusted disk loses a write":             {TrustedDisk, ErrLostWrite},
		"skipped validation allows a stale read": {SkippedValidation, ErrStaleRead},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(maxSeedCount) {
				if _, err := Run(seed, testCase.defect); errors.Is(err, testCase.expected) {
					t.Log(err)
					return
				}
			}
			t.Fatalf("none of %d seeds reported %q", maxSeedCount, testCase.expected)
		})
	}
}
