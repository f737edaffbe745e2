package timerecord

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
)

func TestLatestTimeOfACreationThatIsAheadOfASlowClock(t *testing.T) {
	getTime := func(seconds int) chain.Time { return chain.Time(time.Hour + time.Duration(seconds)*time.Second) }
	// At 56 s a clock that is a minute behind creates a fork whose base has the time 46 s.
	behind := clock.UncertainRange{First: getTime(-13), Last: getTime(0), Offset: 61 * time.Second}
	held := clock.UncertainRange{First: getTime(-4), Last: getTime(47), Offset: -101 * time.Second, Until: getTime(47)}
	require.Equal(t, getTime(61), FindLatestTime([]clock.UncertainRange{behind, held}, getTime(46)))
	require.Equal(t, getTime(48), FindLatestTime([]clock.UncertainRange{behind, held}, getTime(48)))
	require.Equal(t, getTime(46), FindLatestTime([]clock.UncertainRange{held}, getTime(46)))
}
