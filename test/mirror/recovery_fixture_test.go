package mirror_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/recovery"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// sampledPointCount is the number of a tenant's earlier states that requireExactPrefix restores.
const sampledPointCount = 3

func (f *fixture) tryRecover(arguments ...string) (report recovery.Report, err error) {
	err = runCommand(f.newCommand(f.target, append([]string{"cluster", "recover"}, arguments...)...), &report)
	return report, err
}

func (f *fixture) recoverTarget() recovery.Report {
	f.t.Helper()
	report, err := f.tryRecover("--force")
	require.NoError(f.t, err)
	return report
}

// recoverIncompleteTarget requires that the recovery fails without --accept-loss, and lists unusable objects with and without it.
func (f *fixture) recoverIncompleteTarget() recovery.Report {
	f.t.Helper()
	refused, err := f.tryRecover("--force")
	require.ErrorContains(f.t, err, "add --accept-loss")
	require.Empty(f.t, refused.ClusterID)
	require.NotEmpty(f.t, refused.UnusableObjects)
	require.Equal(f.t, refused.UnusableObjects[0].Key, failure.From(err).Key)
	report := f.recoverAcceptingLoss()
	require.NotEmpty(f.t, report.UnusableObjects)
	return report
}

// recoverAcceptingLoss passes --accept-loss, and succeeds whether or not the target has unusable objects.
func (f *fixture) recoverAcceptingLoss() recovery.Report {
	f.t.Helper()
	report, err := f.tryRecover("--force", "--accept-loss")
	require.NoError(f.t, err)
	return report
}

// destroyCluster kills the nodes and the emulator of the original.
func (f *fixture) destroyCluster() {
	for _, process := range slices.Concat(f.Nodes, f.Stores) {
		require.NoError(f.t, process.Kill())
	}
}

// startRecoveredCluster makes new nodes on the target the fixture's cluster. They have the ids of the original's.
func (f *fixture) startRecoveredCluster(nodeCount int, settings map[string]string) {
	f.startCluster(devcluster.Options{NodeCount: nodeCount, StoreURL: f.target.URL, StoreCredentials: f.target.Credentials, Settings: settings})
}

// copyObjects copies keys from the source to the target, as a tool does after its listing.
func (f *fixture) copyObjects(keys []string) {
	source, target := f.openSource(), f.openTarget()
	for _, key := range keys {
		if object, err := source.Get(f.t.Context(), key); err == nil {
			f.requireSuccess(target.Put(f.t.Context(), key, object.Data, objectstore.PutOptions{}))
		} else {
			require.ErrorIs(f.t, err, objectstore.ErrNotFound)
		}
	}
}

func findTenant(report recovery.Report, id chain.TenantID) recovery.TenantReport {
	if index := slices.IndexFunc(report.Tenants, func(tenant recovery.TenantReport) bool { return tenant.ID == id }); index >= 0 {
		return report.Tenants[index]
	}
	return recovery.TenantReport{}
}

// requireExactPrefix checks the recovered cluster against the history of tenant, and commits once if that is live.
func (f *fixture) requireExactPrefix(tenant recovery.TenantReport) {
	f.t.Helper()
	history, id := f.histories[tenant.ID], formatID(tenant.ID)
	lastIndex := slices.IndexFunc(history, func(recorded state) bool { return recorded.Txid == tenant.LastTxid })
	require.GreaterOrEqual(f.t, lastIndex, 0, "%+v is in no recorded history", tenant)
	last := history[lastIndex]
	require.Equal(f.t, last.Timestamp, tenant.LastTime)
	require.Equal(f.t, last.Txid+manifest.RecoveryGapTxidCount, tenant.ContinuedTxid)
	f.requireRestore(last, id, selectTxid(last)...)
	for range sampledPointCount {
		index := rand.N(lastIndex + 1)
		f.requireRestore(history[index], id, selectTxid(history[index])...)
		// The base of a fork has a time before the fork's creation.
		if earlier := history[index]; index > 0 && index < lastIndex && earlier.Timestamp.Before(history[index+1].Timestamp) {
			f.requireRestore(earlier, id, selectTime(earlier.Timestamp)...)
		}
	}
	if lastIndex+1 < len(history) {
		lost := history[lastIndex+1]
		require.True(f.t, tenant.CompleteThrough.Before(lost.Timestamp), "%+v lacks the commit at %s", tenant, lost.Timestamp)
		for _, point := range [][]string{selectTxid(lost), selectTime(lost.Timestamp)} {
			_, err := f.restoreFrom(f.target, id, point...)
			requireCode(f.t, failure.ObjectMissing, err)
		}
	}
	if tenant.State == recovery.StateLive {
		f.requireContinuation(tenant, last)
	}
}

func (f *fixture) requireContinuation(tenant recovery.TenantReport, last state) {
	f.t.Helper()
	f.waitUntil(func() error {
		status, err := f.admin.GetStatus(f.t.Context(), tenant.Name)
		if err == nil && status.ID != tenant.ID {
			return fmt.Errorf("the name %s selects tenant %s, expected %s", tenant.Name, status.ID, tenant.ID)
		}
		return err
	})
	hasher := sha256.New()
	receipt, err := f.admin.ExportTenant(f.t.Context(), tenant.Name, hasher)
	require.NoError(f.t, err)
	require.Equal(f.t, tenant.ContinuedTxid, receipt.Txid)
	require.Equal(f.t, last.hash[:], hasher.Sum(nil), tenant.Name)

	next, err := f.tryCommit(tenant.Name, "CREATE TABLE after_recovery(payload)")
	require.NoError(f.t, err)
	require.Equal(f.t, tenant.ContinuedTxid+1, next.Txid)
	f.requireSuccess(f.admin.SyncTenant(f.t.Context(), tenant.Name))
	f.requireRestore(next, tenant.Name)
	result, err := f.admin.VerifyTenant(f.t.Context(), tenant.Name)
	require.NoError(f.t, err)
	require.Empty(f.t, result.Damaged, tenant.Name)
	require.True(f.t, result.Protected, tenant.Name)
}
