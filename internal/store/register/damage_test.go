package register_test

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

// crashingStore completes remainingCount writes, tears the next, and fails it as a crash would.
type crashingStore struct {
	objectstore.Store
	remainingCount int
}

func (s *crashingStore) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	if s.remainingCount--; s.remainingCount >= 0 {
		return s.Store.Put(ctx, key, data, options)
	}
	_, _ = s.Store.Put(ctx, key, data[:len(data)/2], options)
	return "", errInjected
}

func TestTornWriteAndCrashAfterDamageLoseNothing(t *testing.T) {
	for _, copyKey := range register.CopyKeys(key) {
		for _, action := range damageActions {
			for writeCount, expected := range []string{"first", "first", "second"} {
				if action == memstore.DamageMetadata {
					writeCount++ // The placeholder precedes the repair.
				}
				store := memstore.New()
				first := swapValue(t, store, register.Value{}, "first")
				require.NoError(t, store.Damage(copyKey, action))
				_, err := register.Swap(t.Context(), &crashingStore{store, writeCount}, key, first, []byte("second"))
				require.ErrorIs(t, err, errInjected, "%s of %s, %d writes", action, copyKey, writeCount)
				requireData(t, store, expected)
			}
		}
	}
}

func TestLateDuplicateOfARepairCannotTearTheRepairedCopy(t *testing.T) {
	store := memstore.New()
	swapValue(t, store, register.Value{}, "first")
	require.NoError(t, store.Damage(key+".1", memstore.DamageFlip))
	damaged, err := store.Head(t.Context(), key+".1")
	require.NoError(t, err)
	_, err = register.Heal(t.Context(), store, key)
	require.NoError(t, err)
	_, err = store.Put(t.Context(), key+".1", nil, objectstore.PutOptions{IfMatch: damaged.ETag})
	require.ErrorIs(t, err, objectstore.ErrPreconditionFailed)
}

func TestUnreadableCopyIsNeverTakenForAnAbsentOne(t *testing.T) {
	for index, copyKey := range register.CopyKeys(key) {
		for _, otherAction := range damageActions {
			store := memstore.New()
			swapValue(t, store, register.Value{}, "first")
			require.NoError(t, store.Damage(copyKey, memstore.DamageUnreadable))
			require.NoError(t, store.Damage(register.CopyKeys(key)[1-index], otherAction))
			_, readErr := register.Read(t.Context(), store, key)
			_, healErr := register.Heal(t.Context(), store, key)
			for _, err := range []error{readErr, healErr} {
				require.ErrorIs(t, err, objectstore.ErrUnreadable)
				require.NotErrorIs(t, err, objectstore.ErrNotFound)
				assert.Equal(t, failure.ObjectCorrupt, failure.CodeOf(err))
			}
			require.NoError(t, store.Damage(copyKey, memstore.DamageMakeReadable))
			requireData(t, store, "first")
		}
	}
}

func TestRecreateReplacesOnlyARegisterWithNoValidCopy(t *testing.T) {
	for _, firstAction := range damageActions {
		for _, secondAction := range damageActions {
			store := memstore.New()
			previous := swapValue(t, store, register.Value{}, "first")
			require.NoError(t, store.Damage(key+".0", firstAction))
			_, err := register.Recreate(t.Context(), store, key, previous, []byte("refused"))
			require.ErrorIs(t, err, register.ErrConflict)
			requireData(t, store, "first")

			require.NoError(t, store.Damage(key+".0", firstAction))
			require.NoError(t, store.Damage(key+".1", secondAction))
			recreated, err := register.Recreate(t.Context(), store, key, previous, []byte("recreated"))
			require.NoError(t, err)
			assert.Greater(t, recreated.Revision, previous.Revision+1)
			assert.Empty(t, requireData(t, store, "recreated").Degraded)
			requireConflict(t, store, previous, "stale")
			swapValue(t, store, recreated, "next")
			assert.Zero(t, store.Stats().Requests[objectstore.MethodDelete])
		}
	}
}

func TestInterruptedRecreationKeepsTheCopyThatMayBeIntact(t *testing.T) {
	for index, copyKey := range register.CopyKeys(key) {
		store := memstore.New()
		previous := swapValue(t, store, register.Value{}, "first")
		require.NoError(t, store.Damage(copyKey, memstore.DamageUnreadable))
		require.NoError(t, store.Damage(register.CopyKeys(key)[1-index], memstore.DamageFlip))
		_, err := register.Recreate(t.Context(), &crashingStore{store, 0}, key, previous, []byte("recreated"))
		require.ErrorIs(t, err, errInjected)
		require.NoError(t, store.Damage(copyKey, memstore.DamageMakeReadable))
		requireData(t, store, "first")
	}
}

func TestCopyThatTheStoreCannotReadIsHealed(t *testing.T) {
	for _, action := range []string{emulator.DamageUnavailable, emulator.DamageCutBody, emulator.DamageArchive} {
		for _, copyKey := range register.CopyKeys(key) {
			synctest.Test(t, func(t *testing.T) {
				server := emulatortest.StartInProcess(t, emulator.InProcessOptions{})
				swapValue(t, emulatortest.OpenInProcessClient(t, server, objectstore.Options{}), register.Value{}, "first")
				require.NoError(t, server.Damage(emulator.Damage{Key: copyKey, Action: action}))
				client := emulatortest.OpenInProcessClient(t, server, objectstore.Options{})
				assert.Equal(t, []string{copyKey}, requireData(t, client, "first").Degraded, action)
				_, err := register.Heal(t.Context(), client, key)
				require.NoError(t, err)
				assert.Empty(t, requireData(t, server.CloneContents(emulatortest.InProcessBucketAndPrefix), "first").Degraded)
			})
		}
	}
}
