package lifecycle_test

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// readObjectsOfKind returns the content of each object of kind, by key.
func (f *fixture) readObjectsOfKind(kind *layout.Kind) map[string][]byte {
	store, contents := f.CloneStore(), map[string][]byte{}
	for listed, err := range store.List(f.ctx, kind.FormatKey(), "") {
		require.NoError(f.t, err)
		if found, _ := layout.ClassifyKey(listed.Key); found == kind {
			object, err := store.Get(f.ctx, listed.Key)
			require.NoError(f.t, err)
			contents[listed.Key] = object.Data
		}
	}
	return contents
}

// TestLossAndRollbackOfEachKindFollowItsRules covers the kinds that this cluster writes, apart from the Reported ones.
func TestLossAndRollbackOfEachKindFollowItsRules(t *testing.T) {
	const repairDuration = 2 * time.Minute
	settings := config.Default()
	settings.VerifyInterval = 24 * time.Minute // An audit runs in each minute.
	runWithSettings(t, settings, func(f *fixture) {
		f.createTenant(1)
		f.createFork(name, "copy", "720h")
		issueStaffToken := func(holder string) string {
			token, err := f.admin.CreateStaffToken(f.ctx, adminapi.StaffTokenRequest{Name: holder, Role: adminapi.RoleViewer})
			require.NoError(t, err)
			return token.Token
		}
		validToken, revokedToken := issueStaffToken("grace"), issueStaffToken("ada")
		tenantToken, err := f.admin.CreateToken(f.ctx, name, adminapi.TokenRequest{Access: adminapi.AccessReadOnly})
		require.NoError(t, err)
		earlier := map[*layout.Kind]map[string][]byte{}
		for _, kind := range layout.Kinds {
			earlier[kind] = f.readObjectsOfKind(kind)
		}
		f.requireSuccess(f.admin.RevokeStaffTokens(f.ctx, adminapi.StaffRevokeRequest{Name: "ada"}))
		f.requireSuccess(f.admin.RevokeTokens(f.ctx, name, adminapi.RevokeRequest{All: true}))
		f.requireSuccess(f.admin.ReadAuditLog(f.ctx, adminapi.AuditQuery{}, "", 1000))
		f.insertRows(1)

		rowCount := 2
		requireSameAnswers := func(kind *layout.Kind) {
			time.Sleep(repairDuration)
			for _, machine := range f.Machines {
				require.NoError(t, getError(f.NewClient(machine, validToken).GetCaller(f.ctx)), kind.Pattern)
				f.requireCode(failure.Unauthorized, getError(f.NewClient(machine, revokedToken).GetCaller(f.ctx)))
			}
			f.requireCode(failure.Unauthorized, getError(f.NewClient(f.owner, tenantToken.Token).ExecuteSQL(f.ctx, name, "SELECT 1")))
			f.requireRowCount(f.admin, rowCount)
			f.insertRows(1)
			rowCount++
			f.requireSuccess(f.restorePoint(chain.Point{}))
			require.NoError(t, f.checkEveryTxid(), kind.Pattern)
		}
		var coveredKinds []*layout.Kind
		for _, kind := range layout.Kinds {
			rules, current := layout.RulesByKind[kind], f.readObjectsOfKind(kind)
			if rules.Loss == layout.Reported || len(current) == 0 {
				continue
			}
			coveredKinds = append(coveredKinds, kind)
			rolledBackKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(earlier[kind])), func(key string) bool {
				return current[key] == nil || bytes.Equal(current[key], earlier[kind][key])
			})
			if rules.Rollback != 0 && len(rolledBackKeys) > 0 {
				for _, key := range rolledBackKeys {
					require.NoError(t, f.ReplaceObject(key, earlier[kind][key]))
				}
				requireSameAnswers(kind)
			}
			current = f.readObjectsOfKind(kind)
			f.damageObjects(emulator.DamageDelete, slices.Sorted(maps.Keys(current))...)
			if requireSameAnswers(kind); rules.Loss == layout.Rewritten {
				// The record of the node "~ID" only keeps release 0.4 from starting.
				maps.DeleteFunc(current, func(key string, _ []byte) bool { return strings.HasPrefix(key, "nodes/~") })
				require.Subset(t, slices.Collect(maps.Keys(f.readObjectsOfKind(kind))), slices.Collect(maps.Keys(current)), kind.Pattern)
			}
		}
		for kind, rules := range layout.RulesByKind {
			require.True(t, rules.Loss != layout.Rewritten || kind == layout.MirrorIndex || slices.Contains(coveredKinds, kind), "the cluster has no %s", kind.Pattern)
		}
	})
}
