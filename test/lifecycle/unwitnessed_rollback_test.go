package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func (f *fixture) saveManifestAndWitness() (putBack func()) {
	return f.saveObjects(append(register.CopyKeys(catalog.ManifestKey(f.id)), catalog.WitnessKey(f.id))...)
}

func TestFormerOwnerStopsATenantWhoseManifestAndWitnessPrecedeItsMove(t *testing.T) {
	for label, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(label, func(t *testing.T) {
			runWithNodes(t, 5, func(f *fixture) {
				f.createTenant(2)
				formerOwner, rollBack := f.owner, f.saveManifestAndWitness()
				f.moveTenant(f.Machines[1])
				f.insertRows(2)
				time.Sleep(10 * time.Second)
				f.useOtherNode(formerOwner, f.Machines[1])
				if isRestarted {
					f.takeDown(formerOwner)()
					time.Sleep(10 * time.Second)
				}
				bringBack := f.takeDown(f.Machines[1])
				putBack := f.saveManifestAndWitness()
				rollBack()
				time.Sleep(time.Minute)
				_, err := f.admin.ExecuteSQL(f.ctx, name, "SELECT 1")
				require.ErrorContains(f.t, err, "the store has rolled it back")

				putBack()
				bringBack()
				f.requireRowCount(f.admin, 4)
			})
		})
	}
}

func TestRollbackOfManifestAndWitnessAcrossAFailoverServesNoOldState(t *testing.T) {
	runWithNodes(t, 5, func(f *fixture) {
		f.createTenant(2)
		rollBack := f.saveManifestAndWitness()
		f.takeDown(f.owner)
		f.waitForFailover(f.owner)
		f.waitForStatus()
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, name, "CREATE TABLE later(value)"))
		f.requireSuccess(f.admin.SyncTenant(f.ctx, name))
		successor := f.FindMachine(f.readManifest().Owner.Stream.Node)
		f.useOtherNode(f.owner, successor)
		f.takeDown(successor)
		rollBack()
		time.Sleep(time.Minute)
		var violation error
		result, err := f.admin.ExecuteSQL(f.ctx, name, "SELECT 1 FROM sqlite_schema WHERE name = 'later'")
		if err == nil && len(result.Rows) == 0 {
			violation = fmt.Errorf("the tenant lacks a commit that %s acknowledged", successor.ID)
		}
		knownbug.ExpectFailure(f.t, "e602", "lacks a commit", violation)
	})
}
