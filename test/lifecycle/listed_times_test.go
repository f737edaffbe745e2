package lifecycle_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

func TestTimesOfTheRangeBeforeALostPackRestore(t *testing.T) {
	for testName, lostIndex := range map[string]int{"first_commit_of_a_fork": 0, "later_commit": 1} {
		t.Run(testName, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.requireSuccess(f.admin.CreateTenant(f.ctx, "source", adminapi.CreateRequest{}))
				f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "source", "CREATE TABLE items(payload)"))
				f.requireSuccess(f.admin.ForkTenant(f.ctx, "source", name, chain.Point{}))
				time.Sleep(time.Second) // The fork's snapshot is committed.
				status := f.waitForStatus()
				f.id, f.owner = status.ID, f.FindMachine(status.Owner)
				f.useOtherNode(f.owner)
				f.insertRows(3)
				key := f.listKeys(manifest.KindPack)[lostIndex]
				f.refuseUploads("/segments/")
				f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
				f.takeDown(f.owner)
				f.damageObjects(emulator.DamageDelete, key)
				f.refuseUploads(key) // A replica would rewrite the pack.
				f.waitForFailover(f.owner)
				f.waitUntilLossIsListed()

				ranges := f.waitForStatus().Restorable
				require.Len(f.t, ranges, 2)
				for _, span := range ranges {
					for _, point := range []chain.Point{
						chain.AtTime(chain.TimeOf(span.FromTime)), chain.AtTime(chain.TimeOf(span.ToTime)),
					} {
						result, err := f.restorePoint(point)
						require.NoError(f.t, err, "%s of %+v", point, span)
						require.GreaterOrEqual(f.t, result.Position.Txid, span.FromTxid)
						require.LessOrEqual(f.t, result.Position.Txid, span.ToTxid)
					}
				}
			})
		})
	}
}
