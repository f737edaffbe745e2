package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// listRestorableFlags verifies the tenant, and checks that each mark's flag says whether it restores.
func (f *fixture) listRestorableFlags(tenant string) map[string]bool {
	f.t.Helper()
	f.requireSuccess(f.admin.VerifyTenant(f.ctx, tenant))
	flags := map[string]bool{}
	for _, mark := range f.listMarks(tenant) {
		flags[mark.Name] = mark.Restorable
		_, err := f.restorePoint(chain.Point{Mark: mark.Name})
		require.Equal(f.t, mark.Restorable, err == nil, "mark %s: %v", mark.Name, err)
	}
	return flags
}

func TestMarkIsUnrestorableOnlyWhileAnObjectOfItsOwnPathIsDamaged(t *testing.T) {
	for _, isKnownBeforeExpiry := range []bool{false, true} {
		t.Run(fmt.Sprint(isKnownBeforeExpiry), func(t *testing.T) {
			runWithSettings(t, newDormancySettings(), func(f *fixture) {
				f.createTenant(2)
				f.expireHistoryOf(name, f.id)
				f.applyRetention(24 * time.Hour)
				key := f.findSnapshotKey(f.createMark(name, "first", "").Receipt.Txid)
				f.insertRows(1)
				f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
				f.createMark(name, "second", "")
				putBack := f.saveObjects(key)
				if isKnownBeforeExpiry {
					f.damageObjects(emulator.DamageFlip, key)
					f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
				}
				if f.expireHistoryOf(name, f.id); !isKnownBeforeExpiry {
					f.damageObjects(emulator.DamageFlip, key)
				}
				require.Equal(f.t, map[string]bool{"first": false, "second": true}, f.listRestorableFlags(name))

				f.requireSuccess(f.admin.CreateMark(f.ctx, name, adminapi.MarkRequest{Name: "copy", Point: adminapi.Point{Mark: "first"}}))
				require.Equal(f.t, map[string]bool{"first": false, "copy": false, "second": true}, f.listRestorableFlags(name))

				putBack()
				require.Equal(f.t, map[string]bool{"first": true, "copy": true, "second": true}, f.listRestorableFlags(name))
			})
		})
	}
}
