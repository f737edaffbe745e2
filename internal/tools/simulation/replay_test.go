//go:build replay

package simulation_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// recordTrace returns the trace of seed, whether or not it has violations.
func recordTrace(t *testing.T, seed uint64, collectorPercent int) []string {
	ctx, cancel := context.WithTimeout(t.Context(), *seedTimeout)
	defer cancel()
	command := newSeedCommand(ctx, seed)
	command.Env = append(command.Env, fmt.Sprintf("GOGC=%d", collectorPercent))
	output, err := command.CombinedOutput()
	events, _, hasResult := strings.Cut(string(output), "\nRESULT ")
	require.True(t, hasResult, "the seed ended with %v: %s", err, output[max(0, len(output)-4000):])
	return strings.Split(events, "\n")
}

func TestSeedsReplayExactly(t *testing.T) {
	for index := range uint64(*seedCount) {
		seed := *firstSeed + index
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			expected := recordTrace(t, seed, 400)
			// Other settings move the collections, and with them the preemptions and the addresses.
			for _, collectorPercent := range []int{100, 250} {
				actual := recordTrace(t, seed, collectorPercent)
				for lineIndex := range min(len(expected), len(actual)) {
					require.Equal(t, expected[lineIndex], actual[lineIndex], "line %d", lineIndex+1)
				}
				require.Equal(t, len(expected), len(actual), "the number of lines")
			}
		})
	}
}
