package register_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

const bindingKey = "names/shop/index"

func TestAtMostOneConcurrentCreatorSucceeds(t *testing.T) {
	for seed := range uint64(500) {
		synctest.Test(t, func(t *testing.T) {
			objects := memstore.New()
			var mutex sync.Mutex
			var winners []string
			var creators sync.WaitGroup
			for index := range uint64(3) {
				store := simulatedStore{Store: objects, tearsWrites: true, randomByKey: map[string]*rand.Rand{}}
				for copyIndex, copyKey := range register.CopyKeys(bindingKey) {
					store.randomByKey[copyKey] = rand.New(rand.NewPCG(seed, 2*index+uint64(copyIndex)))
				}
				creators.Go(func() {
					value, _, err := register.Create(t.Context(), store, bindingKey, fmt.Append(nil, "creator ", index), true)
					assert.False(t, failure.IsDamage(err), "seed %d: %v", seed, err)
					if err == nil {
						mutex.Lock()
						defer mutex.Unlock()
						winners = append(winners, string(value.Data))
					}
				})
			}
			creators.Wait()
			time.Sleep(time.Hour) // Delayed writes arrive.
			require.LessOrEqual(t, len(winners), 1, "seed %d", seed)
			if stored, err := register.Heal(t.Context(), objects, bindingKey); len(winners) == 1 {
				require.NoError(t, err)
				require.Equal(t, winners[0], string(stored.Data), "seed %d", seed)
			} else {
				require.False(t, failure.IsDamage(err), "seed %d: %v", seed, err)
			}
		})
	}
}

func TestTornSecondCopyIsAnUnfinishedCreationOnlyWhereCreateMayWrite(t *testing.T) {
	for registerKey, expected := range map[string]failure.Code{bindingKey: failure.Internal, "nodes/a/record": failure.ObjectCorrupt} {
		store := memstore.New()
		_, err := register.Swap(t.Context(), store, registerKey, register.Value{}, []byte("first"))
		require.NoError(t, err)
		require.NoError(t, store.Delete(t.Context(), registerKey+".0"))
		require.NoError(t, store.Damage(registerKey+".1", memstore.DamageTruncate))
		_, err = register.Read(t.Context(), store, registerKey)
		require.Equal(t, expected, failure.CodeOf(err), registerKey)
		require.Equal(t, registerKey == bindingKey, errors.Is(err, objectstore.ErrNotFound), registerKey)
	}
}
