package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestAuditThatWasDueDuringDowntimeFollowsTheStart(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d, period := n.createDatabase(), n.service.schedule.Audit
		n.writeSegments(d, 1, 2)
		advanceTo := func(dueTime chain.Time) { advanceClock(time.Duration(dueTime - chain.Now())) }
		// The next restore verification is then a day away.
		advanceTo(scheduler.FindNextRun(d.id, n.service.schedule.Sample, chain.Now()).Add(time.Minute))
		n.damageKeys(n.listKeys("/snapshots/"), memstore.DamageDelete)
		n.stopIncarnation()
		advanceTo(scheduler.FindNextRun(d.id, period, chain.Now()).Add(time.Minute))
		n.restartWithTombstones()
		advanceClock(period / 2)
		require.NotZero(t, d.tenant.resources.Counters.DamagedObjects.Load(), "the missing snapshot is not found")
	})
}
