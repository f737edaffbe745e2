package mirror_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// startSwitchFixture returns the states before and after a mistake that follows a snapshot, and that has one.
func startSwitchFixture(t *testing.T) (f *fixture, id chain.TenantID, target, mistake state) {
	f = startFixture(t, devcluster.Options{NodeCount: 1, Settings: map[string]string{"rewind_switch_bytes": "1"}})
	id = f.createTenant("shop")
	f.requireSuccess(f.admin.SnapshotTenant(t.Context(), "shop"))
	target = f.insertRows("shop", 20)
	f.compactTenants("shop")
	mistake, err := f.tryCommit("shop", "UPDATE items SET payload = randomblob(500)")
	require.NoError(t, err)
	f.requireSuccess(f.admin.SnapshotTenant(t.Context(), "shop"))
	return f, id, target, mistake
}

func (f *fixture) switchTo(id chain.TenantID, target state) state {
	f.requireSuccess(f.admin.RestoreTenant(f.t.Context(), "shop", chain.AtTxid(target.Txid)))
	require.Len(f.t, f.readSourceManifest(id).Rewinds, 1)
	switched, err := f.recordState("shop")
	require.NoError(f.t, err)
	require.Equal(f.t, target.hash, switched.hash)
	return switched
}

func TestMirrorFollowsASwitchWithoutABranchOrAWrongTimestamp(t *testing.T) {
	f, id, target, mistake := startSwitchFixture(t)
	f.startProcess(f.newMirrorCommand())
	f.waitUntil(func() error { return f.tryRestoreFromAnyBranch(id, mistake) })
	switched := f.switchTo(id, target)
	afterSwitch := time.Now()
	f.waitUntil(func() error {
		restored, err := f.restoreFrom(f.target, "shop", selectTime(afterSwitch)...)
		if err == nil && restored != switched {
			t.Errorf("a time after the switch selects %+v", restored.Receipt)
		}
		return err
	})
	last := f.publishRows("shop", 2)
	f.waitUntil(func() error { return f.tryRestoreFromAnyBranch(id, last) })
	stored, err := catalog.ReadManifest(t.Context(), f.openTarget(), id)
	require.NoError(t, err)
	require.Empty(t, stored.Manifest.ListBranches())
	f.destroyCluster()

	recovered := findTenant(f.recoverTarget(), id)
	require.Equal(t, last.Txid, recovered.LastTxid)
	f.startRecoveredCluster(1, nil)
	f.requireExactPrefix(recovered)
}

func TestCopyWithoutTheSnapshotsAfterASwitchContinuesFromTheStateThatHasAPath(t *testing.T) {
	t.Parallel()
	for label, lacksTarget := range map[string]bool{"without the replaced state": false, "without the target": true} {
		t.Run(label, func(t *testing.T) {
			f, id, target, mistake := startSwitchFixture(t)
			f.switchTo(id, target)
			expected := f.publishRows("shop", 2)
			f.requireSuccess(f.admin.CompactTenant(t.Context(), "shop"))
			require.NoError(t, f.Nodes[0].Stop())
			omitted := []string{"streams/"}
			for _, generation := range f.readSourceManifest(id).Generations {
				if generation.Base.Txid > mistake.Txid || generation.Base.Txid == mistake.Txid && !lacksTarget {
					omitted = append(omitted, layout.Snapshot.FormatKey(id)+generation.ID)
				}
				for _, ref := range generation.Segments {
					if ref.Last.Txid <= mistake.Txid && (ref.FirstTxid <= target.Txid) == lacksTarget {
						omitted = append(omitted, ref.Objects[0].Key)
					}
				}
			}
			f.copyObjectsExcept(omitted...)
			f.destroyCluster()

			if lacksTarget {
				expected = mistake
			}
			recovered := findTenant(f.recoverAcceptingLoss(), id)
			require.Equal(t, expected.Txid, recovered.LastTxid)
			f.startRecoveredCluster(1, nil)
			f.requireContinuation(recovered, expected)
		})
	}
}

func TestCopyWithoutArchivesThatEndBeforeASwitchListsItsLosses(t *testing.T) {
	t.Parallel()
	// The values select the switches, counted from 0, before which an archive ends.
	for label, switchIndexes := range map[string][]int{"one archive": {1}, "two archives": {0, 1}} {
		t.Run(label, func(t *testing.T) {
			f, id, target, _ := startSwitchFixture(t)
			f.switchTo(id, target)
			f.requireSuccess(f.admin.SnapshotTenant(t.Context(), "shop"))
			f.requireSuccess(f.tryCommit("shop", "UPDATE items SET payload = randomblob(500)"))
			f.requireSuccess(f.admin.RestoreTenant(t.Context(), "shop", chain.AtTxid(target.Txid-1)))
			f.requireSuccess(f.recordState("shop"))
			last := f.publishRows("shop", 1)
			f.compactTenants("shop")
			require.NoError(t, f.Nodes[0].Stop())
			f.copyObjectsExcept("streams/", layout.ManifestWitness.FormatKey())
			f.destroyCluster()
			f.editTargetManifest(id, func(m *manifest.Manifest) {
				require.Len(t, m.Rewinds, 2)
				for _, index := range switchIndexes {
					count := slices.IndexFunc(m.Generations, func(generation manifest.Generation) bool {
						return generation.Base == m.Rewinds[index].Base
					})
					archive, err := catalog.WriteArchive(t.Context(), memstore.New(), id, m.Generations[:count])
					require.NoError(t, err)
					m.Archives, m.Generations = append(m.Archives, archive), m.Generations[count:]
				}
			})

			recovered := findTenant(f.recoverAcceptingLoss(), id)
			require.Equal(t, last.Txid, recovered.LastTxid)
			f.requireRestore(target, "shop", selectTxid(target)...)
			f.requireReportedLosses(recovered)
		})
	}
}
