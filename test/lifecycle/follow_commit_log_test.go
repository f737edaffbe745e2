package lifecycle_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
)

func TestCommitLogByTimeHasTheCommitsThatTheAgentFoundLater(t *testing.T) {
	runWithAgent(t, func(a *scriptedAgent) {
		searchInstant := func(instant chain.Time) []string {
			return a.readCommitLog(a.admin, name, adminapi.CommitQuery{FromTime: new(instant.AsTime()), ToTime: new(instant.AsTime())})
		}
		a.closeTime()
		delayed := a.captureRow()
		a.spool[0].NotAfter = chain.Now()
		a.deliverSpool()
		quiet := sleepAround()
		a.closeTime()
		a.changeFile("INSERT INTO items VALUES (1)")
		missed := sleepAround()
		a.resync(0)
		sleepAround()
		a.closeTime()
		unchanged := sleepAround()
		a.resync(0)

		require.Equal(t, []string{"1 uncounted"}, searchInstant(delayed))
		require.Empty(t, searchInstant(quiet))
		require.Equal(t, []string{"2 uncounted resync"}, searchInstant(missed))
		require.Empty(t, searchInstant(unchanged))
	})
}
