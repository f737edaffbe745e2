package mirror_test

import (
	"errors"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/recovery"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/attempt"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// unchanged is the rule of a field that stays true of a shorter history, and that no lost change makes unsafe.
const unchanged = ""

// recoveryRules states what `cluster recover` does with each field of a manifest and of its Source. For a new field, decide
// what it means once the original's last changes and commits are lost, and once an unusable object ends the history earlier.
var recoveryRules = map[string]string{
	"Tenant": unchanged, "Name": unchanged, "PageSize": unchanged, "CreatedAt": unchanged, "ExpiredAt": unchanged,
	"PurgedAt": unchanged, "ExpiresAt": unchanged, "Origin": unchanged, "IsWitnessed": unchanged, "Retention": unchanged,
	"StrictQuotesAfter": unchanged, "Limits": unchanged, "Horizon": unchanged, "Restores": unchanged, "Verification": unchanged,
	"DamagedHeldKeys": unchanged, "PendingRewrites": unchanged,
	// The next revocation of all tokens skips the epochs that the original may have used.
	"Tokens": unchanged,

	"DeletedAt":         "set for the older of two live tenants of one name",
	"HasHeldName":       "set by a binding, a NameDecision or that deletion",
	"IsCreationAborted": "set by a NameDecision",
	"PendingName":       "moved behind the gap",
	"DormantAt":         "cleared, since every tenant gets an owner",
	"Owner":             "the recovery's stream, in an epoch above every lost one",
	"Writer":            "that ownership",
	"PlacedUntil":       "cleared",
	"FormerOwners":      "cleared",
	"Standby":           "cleared",
	"Compacted":         "the base of the gap",
	"Archives":          "moved to Generations from the first one with damage",
	"Generations":       "ended at the last state that restores, and continued after the gap; a shared fork stays shared",
	"Pins":              "added for each dependent fork; removed for absent forks, and for points that cannot return",
	"ForkSlots":         "removed for absent forks",
	"Held":              "released with those pins",
	"Recovered":         "released with those pins",
	"UncertainTimes":    "joined with those of the streams and the time record",
	"Damaged":           "what the bucket lacks through the last state",
	"Lost":              "derived from Damaged and Gaps",
	"Gaps":              "ended at the last state, and extended by the recovery's",
	"Rewinds":           "ended at the last state",
	"Lineage":           "ended at the last state, and extended by the transactions of pieces",
	"SkippedData":       "loses its owners",
	"Unreported":        "cleared, since the findings are of another bucket",
	"PendingDamage":     "cleared",
	"Hold":              "set only for a tenant without a state that restores",
	"Garbage":           "cleared if it may have the last copy of a transaction; extended by released objects",
	"Branches":          "joined with the mirror's, and with the former manifest of a shortened tenant",
	"Mirror":            "cleared",

	"Source.Agent": unchanged, "Source.Host": unchanged, "Source.Path": unchanged, "Source.Epoch": unchanged,
	"Source.RegisteredAt": unchanged, "Source.Watermark": unchanged, "Source.AbortID": unchanged,
	"Source.GapWatermarks":  "extended by the agent's watermark of the last state",
	"Source.Periods":        "extended over the commits whose periods the manifest may lack",
	"Source.PeriodRevision": "follows Periods",
	"Source.Cutover":        "cleared with IsCutOver",
	"Source.IsCutOver":      "cleared if a commit of the file is lost",
}

// listFields returns the exported fields of m under the keys of recoveryRules.
func listFields(m *manifest.Manifest) map[string]any {
	fields := map[string]any{}
	addFields := func(prefix string, value reflect.Value) {
		for _, field := range reflect.VisibleFields(value.Type()) {
			if field.IsExported() && field.Name != "Source" {
				fields[prefix+field.Name] = value.FieldByIndex(field.Index).Interface()
			}
		}
	}
	if addFields("", reflect.ValueOf(*m)); m.Source != nil {
		addFields("Source.", reflect.ValueOf(*m.Source))
	}
	return fields
}

func TestEachFieldOfAManifestHasARecoveryRule(t *testing.T) {
	fields := listFields(&manifest.Manifest{Source: &manifest.Source{}})
	assert.ElementsMatch(t, slices.Collect(maps.Keys(fields)), slices.Collect(maps.Keys(recoveryRules)))
}

// recoverByRules recovers store, and checks the fields that must stay unchanged.
func recoverByRules(t *testing.T, store objectstore.Store) (recovery.Report, map[chain.TenantID]*manifest.Manifest) {
	readManifests := func() map[chain.TenantID]*manifest.Manifest {
		ids, err := catalog.ListTenantIDs(t.Context(), store)
		require.NoError(t, err)
		manifests := map[chain.TenantID]*manifest.Manifest{}
		for _, id := range ids {
			stored, err := catalog.ReadManifest(t.Context(), store, id)
			require.NoError(t, err)
			manifests[id] = stored.Manifest
		}
		return manifests
	}
	mirrored := readManifests()
	report, err := recovery.Recover(t.Context(), store, memoryStoreURL)
	require.NoError(t, err)
	recovered := readManifests()
	for id, m := range mirrored {
		for name, expected := range listFields(m) {
			if recoveryRules[name] == unchanged {
				assert.Equal(t, expected, listFields(recovered[id])[name], "%s of %s", name, m.Name)
			}
		}
	}
	return report, recovered
}

func TestRecoveredClusterKeepsSharedForksAndForgetsAbsentOnes(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	source := f.importTenant("shop")
	f.requireSuccess(f.admin.UpdateSettings(t.Context(), "shop", adminapi.TenantSettings{MaxForkCount: new(2)}))
	f.publishRows("shop", 1)
	shared, absent := f.forkTenant("shop", "preview", "1h"), f.forkTenant("shop", "absent", "1h")
	f.publishRows("preview", 1)
	f.mirrorOnce()
	f.destroyCluster()
	require.NoError(t, f.openTarget().Delete(t.Context(),
		append(register.CopyKeys(catalog.ManifestKey(absent)), register.CopyKeys(catalog.NameKey("absent"))...)...))

	_, recovered := recoverByRules(t, readImage(t, f.openTarget()).load(t))
	require.Len(t, recovered[source].Pins, 1)
	assert.Equal(t, shared, recovered[source].Pins[0].Fork)
	assert.False(t, manifest.HasForkSlot(recovered[source].ForkSlots, absent))

	tenant := findTenant(f.recoverTarget(), shared)
	f.startRecoveredCluster(1, nil)
	f.requireExactPrefix(tenant)
	f.forkTenant("shop", "second", "1h")
	f.compactTenants("preview")
	assert.True(t, f.readSourceManifest(shared).IsShared())
	assert.Empty(t, f.listETags(f.openTarget(), layout.Snapshot.FormatKey(shared)))

	f.requireSuccess(f.admin.SnapshotTenant(t.Context(), "preview"))
	f.waitForPinCount(f.openTarget(), source, 1)
	f.verifyAndRestoreHistory("preview", shared)
}

func TestRecoveredSourceHasItsIdleTimesAndNoCutoverWithoutItsCommits(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	file := f.followFile()
	id, watermark := file.state.Session.Tenant, file.closeTime()
	f.mirrorOnce()
	f.destroyCluster()
	image := readImage(t, f.openTarget())
	runInMemory(t, "idle times", func(t *testing.T) {
		report, recovered := recoverByRules(t, image.load(t))
		assert.Equal(t, watermark, chain.TimeOf(findTenant(report, id).CompleteThrough))
		assert.Equal(t, watermark, recovered[id].FindSourceClosedTime(file.state.Position))
	})
	for cutoverTxid, expected := range map[chain.Txid]bool{file.state.Position.Txid: true, file.state.Position.Txid + 1: false} {
		store := image.load(t)
		f.editManifest(store, id, func(m *manifest.Manifest) {
			m.Source.IsCutOver, m.Source.Cutover.ID, m.Source.Watermark.Txid = true, "attempt", cutoverTxid
		})
		_, recovered := recoverByRules(t, store)
		assert.Equal(t, []bool{expected, expected}, []bool{recovered[id].Source.IsCutOver, recovered[id].Source.Cutover.ID != ""})
	}
}

func TestRevocationOfAllTokensCoversThoseOfALostRotation(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("shop")
	f.mirrorOnce()
	revokeAll := func() error {
		_, err := f.admin.RevokeTokens(t.Context(), "shop", adminapi.RevokeRequest{All: true})
		return err
	}
	createToken := func() string {
		token, err := f.admin.CreateToken(t.Context(), "shop", adminapi.TokenRequest{Access: adminapi.AccessReadOnly})
		require.NoError(t, err)
		return token.Token
	}
	tryQuery := func(token string) error {
		_, err := client.New(f.Nodes[0].URL, token, client.Options{}).ExecuteSQL(t.Context(), "shop", "SELECT 1")
		return err
	}
	require.NoError(t, errors.Join(revokeAll(), revokeAll()))
	rotated := createToken()
	f.destroyCluster()
	f.recoverTarget()
	f.startRecoveredCluster(1, nil)
	f.waitUntil(func() error { return tryQuery(rotated) })

	require.NoError(t, revokeAll())
	requireCode(t, failure.Unauthorized, tryQuery(rotated))
	require.NoError(t, tryQuery(createToken()))
}

func TestMirrorHasTheRecordOfAnAttemptBeforeItsCommits(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.createTenant("shop")
	f.mirrorOnce()
	digest, expected := attempt.Digest{1}, adminapi.Operation{ID: "first"}
	f.requireSuccess(attempt.ClaimOperation(t.Context(), f.openSource(), digest, expected))
	last := f.publishRows("shop", 1)
	require.NoError(t, f.Nodes[0].Kill())
	original, mirrored := readImage(t, f.openSource()), readImage(t, f.openTarget())
	runInMemory(t, "killed at each write", func(t *testing.T) {
		for writeNumber := int64(1); ; writeNumber++ {
			target := mirrored.load(t)
			killed := &interruptedStore{Store: target, firstNumber: writeNumber, interrupt: func() error { return errKilled }}
			_, _ = runPass(t.Context(), original.load(t), killed)
			if verifyState(t.Context(), target, id, last) == nil {
				operation, err := attempt.ReadOperation(t.Context(), target, digest)
				require.NoError(t, err)
				require.Equal(t, expected.ID, operation.ID)
				return
			}
			require.True(t, killed.wasInterrupted())
		}
	})
}

func TestMirrorHasTheRecordOfAnAttemptThatAStaleListingOmits(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	id := f.createTenant("shop")
	last := f.publishRows("shop", 1)
	require.NoError(t, f.Nodes[0].Kill())
	original := readImage(t, f.openSource())
	runInMemory(t, "lag of 10 s", func(t *testing.T) {
		source, target, digest := original.load(t), memstore.New(), attempt.Digest{1}
		time.Sleep(time.Minute)
		f.requireSuccess(attempt.ClaimOperation(t.Context(), source, digest, adminapi.Operation{ID: "first"}))
		f.requireSuccess(runPass(t.Context(), laggingStore{source, 10 * time.Second}, target))
		require.NoError(t, verifyState(t.Context(), target, id, last))
		_, err := attempt.ReadOperation(t.Context(), target, digest)
		knownbug.ExpectFailure(t, "w309", "attempts/.* is missing", err)
	})
}
