package register_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

const key = "key"

var (
	errInjected = errors.New("injected failure")
	// contentDamageActions leave conditional writes working.
	contentDamageActions = []string{memstore.DamageDelete, memstore.DamageTruncate, memstore.DamageFlip, memstore.DamageUnreadable}
	damageActions        = append([]string{memstore.DamageMetadata}, contentDamageActions...)
)

func swapValue(t *testing.T, store objectstore.Store, previous register.Value, data string) register.Value {
	t.Helper()
	value, err := register.Swap(t.Context(), store, key, previous, []byte(data))
	require.NoError(t, err)
	require.Equal(t, previous.Revision+1, value.Revision)
	return value
}

func requireData(t *testing.T, store objectstore.Store, expected string) register.Value {
	t.Helper()
	value, err := register.Read(t.Context(), store, key)
	require.NoError(t, err)
	require.Equal(t, expected, string(value.Data))
	return value
}

func requireConflict(t *testing.T, store objectstore.Store, previous register.Value, data string) {
	t.Helper()
	_, err := register.Swap(t.Context(), store, key, previous, []byte(data))
	require.ErrorIs(t, err, register.ErrConflict)
}

// interruptSwap fails a Swap at its write to copyKey, and returns that write for later application.
func interruptSwap(t *testing.T, store *memstore.Store, previous register.Value, data, copyKey string) (delayedWrite func() error) {
	store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
		if request == (memstore.Request{Method: objectstore.MethodPut, Key: copyKey}) {
			delayedWrite = apply
			return errInjected
		}
		return apply()
	})
	defer store.SetHook(nil)
	_, err := register.Swap(t.Context(), store, key, previous, []byte(data))
	require.ErrorIs(t, err, errInjected)
	return delayedWrite
}

func TestRequestCounts(t *testing.T) {
	store := memstore.New()
	first := swapValue(t, store, register.Value{}, "first")
	assert.Equal(t, map[string]int64{"PUT": 2}, store.Stats().Requests, "creation")
	swapValue(t, store, first, "second")
	assert.Equal(t, map[string]int64{"PUT": 4, "GET": 2}, store.Stats().Requests, "change")
	assert.Empty(t, requireData(t, store, "second").Degraded)
	assert.Equal(t, map[string]int64{"PUT": 4, "GET": 4}, store.Stats().Requests, "read")
}

func TestStaleSwapConflictsEvenWithEqualData(t *testing.T) {
	store := memstore.New()
	first := swapValue(t, store, register.Value{}, "first")
	requireConflict(t, store, register.Value{}, "first")
	swapValue(t, store, first, "second")
	requireConflict(t, store, first, "second")
}

func TestOneDamagedCopyLosesNothing(t *testing.T) {
	for _, copyKey := range register.CopyKeys(key) {
		for _, action := range contentDamageActions {
			t.Run(copyKey+"/"+action, func(t *testing.T) {
				store := memstore.New()
				first := swapValue(t, store, register.Value{}, "first")
				require.NoError(t, store.Damage(copyKey, action))
				swapValue(t, store, first, "second")
				for _, stale := range []register.Value{{}, first} {
					require.NoError(t, store.Damage(copyKey, action))
					requireConflict(t, store, stale, "stale")
				}
				require.NoError(t, store.Damage(copyKey, action))
				assert.Equal(t, []string{copyKey}, requireData(t, store, "second").Degraded)
				_, err := register.Heal(t.Context(), store, key)
				require.NoError(t, err)
				assert.Empty(t, requireData(t, store, "second").Degraded)
			})
		}
	}
}

func TestTwoDamagedCopiesAreReportedAndNotOverwritten(t *testing.T) {
	store := memstore.New()
	value := swapValue(t, store, register.Value{}, "first")
	for _, copyKey := range register.CopyKeys(key) {
		require.NoError(t, store.Damage(copyKey, memstore.DamageTruncate))
	}
	_, err := register.Swap(t.Context(), store, key, register.Value{}, nil)
	assert.Equal(t, failure.ObjectCorrupt, failure.CodeOf(err))
	_, err = register.Read(t.Context(), store, key)
	assert.Equal(t, failure.ObjectCorrupt, failure.CodeOf(err))
	require.NoError(t, store.Delete(t.Context(), register.CopyKeys(key)...))
	_, err = register.Swap(t.Context(), store, key, value, nil)
	assert.Equal(t, failure.ObjectMissing, failure.CodeOf(err))
}

func TestTornCreationDoesNotBlockTheKey(t *testing.T) {
	store := memstore.New()
	interruptSwap(t, store, register.Value{}, "torn", key+".1")
	require.NoError(t, store.Damage(key+".0", memstore.DamageTruncate))
	_, err := register.Read(t.Context(), store, key)
	require.ErrorIs(t, err, objectstore.ErrNotFound)
	swapValue(t, store, register.Value{}, "created")
}

func TestSwapCompletesAnInterruptedChangeFirst(t *testing.T) {
	store := memstore.New()
	interruptSwap(t, store, swapValue(t, store, register.Value{}, "first"), "second", key+".1")
	interruptSwap(t, store, requireData(t, store, "second"), "third", key+".0")
	require.NoError(t, store.Damage(key+".0", memstore.DamageTruncate))
	requireData(t, store, "second")
}

func TestDelayedWriteCannotUndoALaterChange(t *testing.T) {
	for _, copyKey := range register.CopyKeys(key) {
		store := memstore.New()
		delayedWrite := interruptSwap(t, store, swapValue(t, store, register.Value{}, "first"), "delayed", copyKey)
		current, err := register.Heal(t.Context(), store, key)
		require.NoError(t, err)
		swapValue(t, store, current, "later")
		require.ErrorIs(t, delayedWrite(), objectstore.ErrPreconditionFailed)
		requireData(t, store, "later")
	}
}

func TestCommittedCopyWinsATie(t *testing.T) {
	store := memstore.New()
	delayedCreation := interruptSwap(t, store, register.Value{}, "uncommitted", key+".0")
	swapValue(t, store, register.Value{}, "committed")
	require.NoError(t, store.Damage(key+".0", memstore.DamageDelete))
	require.NoError(t, delayedCreation())
	assert.Equal(t, []string{key + ".0"}, requireData(t, store, "committed").Degraded)
}

// changingStore completes a change between the reads of copy 0 and copy 1.
type changingStore struct {
	objectstore.Store
	change  func()
	changed chan struct{}
}

func (s changingStore) Get(ctx context.Context, copyKey string) (objectstore.Object, error) {
	if copyKey == register.CopyKeys(key)[1] {
		<-s.changed
		return s.Store.Get(ctx, copyKey)
	}
	object, err := s.Store.Get(ctx, copyKey)
	s.change()
	s.changed <- struct{}{}
	return object, err
}

func TestContinuousChangesAreNotTakenForADegradedCopy(t *testing.T) {
	store := memstore.New()
	current := swapValue(t, store, register.Value{}, "data")
	change := func() {
		var err error
		current, err = register.Swap(t.Context(), store, key, current, current.Data)
		assert.NoError(t, err)
	}
	assert.Empty(t, requireData(t, changingStore{store, change, make(chan struct{})}, "data").Degraded)
}
