package measure

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAttemptLogReturnsWhatWasSetInAnyOrder(t *testing.T) {
	var log AttemptLog
	expected := make([]Attempt, 2*attemptsPerBlock+10)
	for _, index := range rand.Perm(len(expected)) {
		expected[index] = Attempt{
			Sequence: rand.Int64(), Txid: rand.Uint64(), ErrorCode: CodeNotSent[:rand.IntN(3)],
			Scheduled: -rand.N(time.Hour), Dispatched: rand.N(time.Hour), Finished: rand.N(time.Hour),
		}
		log.SetAttempt(index, expected[index])
	}
	require.Equal(t, expected, slices.Collect(log.All()))
	slices.Reverse(expected)
	require.Equal(t, expected, slices.Collect(log.Backward()))
}
