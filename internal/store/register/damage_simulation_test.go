package register_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/testsupport/testenv"
)

// damageSimulation combines torn, abandoned, late and duplicated writes with damage to one
// copy, and checks after every write that the store still holds the last committed value.
type damageSimulation struct {
	t       *testing.T
	store   *memstore.Store
	history appendHistory

	mutex sync.Mutex
	// pendingWriteCounts holds, by key, the number of late writes that have not arrived.
	pendingWriteCounts map[string]int
}

// auditedStore applies a writer's requests, and sends some of its writes again later.
type auditedStore struct {
	objectstore.Store
	simulation *damageSimulation
	random     *rand.Rand
	tears      bool
}

func (s auditedStore) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	time.Sleep(drawLatency(s.random))
	if s.random.IntN(4) == 0 {
		s.simulation.scheduleWrite(4*drawLatency(s.random), key, s.drawContent(data), options)
		if s.random.IntN(2) == 0 {
			return "", errInjected
		}
	}
	content := s.drawContent(data)
	etag, err := s.simulation.applyWrite(ctx, key, content, options)
	if err == nil && len(content) < len(data) {
		return "", []error{errInjected, objectstore.ErrPreconditionFailed}[s.random.IntN(2)]
	}
	return etag, err
}

func (s auditedStore) drawContent(data []byte) []byte {
	if s.tears && s.random.IntN(3) == 0 {
		return data[:s.random.IntN([]int{1, len(data)}[s.random.IntN(2)])]
	}
	return data
}

func (s *damageSimulation) scheduleWrite(delay time.Duration, key string, data []byte, options objectstore.PutOptions) {
	s.addPendingWrites(key, 1)
	time.AfterFunc(delay, func() {
		_, _ = s.applyWrite(s.t.Context(), key, data, options)
		s.addPendingWrites(key, -1)
	})
}

func (s *damageSimulation) addPendingWrites(key string, count int) (total int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingWriteCounts[key] += count
	return s.pendingWriteCounts[key]
}

func (s *damageSimulation) applyWrite(ctx context.Context, copyKey string, data []byte, options objectstore.PutOptions) (string, error) {
	etag, err := s.store.Put(ctx, copyKey, data, options)
	committed := s.history.getCommitted()
	value, readErr := register.Read(ctx, s.store, key)
	assert.True(s.t, strings.HasPrefix(string(value.Data), committed),
		"after a write to %s the register holds %q (%v), and %q was committed", copyKey, value.Data, readErr, committed)
	return etag, err
}

// damageCopy damages one copy unless the other is already damaged or a write to it is under way.
// Either would be a second simultaneous fault, which two copies cannot survive.
func (s *damageSimulation) damageCopy(random *rand.Rand, actions []string) (isDamaged bool) {
	copyKeys, index := register.CopyKeys(key), random.IntN(2)
	value, err := register.Read(s.t.Context(), s.store, key)
	if err != nil || len(value.Degraded) > 0 || s.addPendingWrites(copyKeys[1-index], 0) > 0 {
		return false
	}
	require.NoError(s.t, s.store.Damage(copyKeys[index], actions[random.IntN(len(actions))]))
	return true
}

// simulateDamage returns the number of times that it damaged a copy.
func simulateDamage(t *testing.T, seed uint64) (damageCount int) {
	simulation := &damageSimulation{t: t, store: memstore.New(), pendingWriteCounts: map[string]int{}}
	first := swapValue(t, simulation.store, register.Value{}, "first ")
	simulation.history.recordCommit(t, first)
	// The repair of unreadable metadata has no condition, so a late one is itself damage. It is not combined with tears.
	tears, actions := seed%4 != 0, damageActions
	if tears {
		actions = contentDamageActions
	}
	values := []register.Value{first, first, first}[:1+seed%3]
	random := rand.New(rand.NewPCG(seed, 0))
	for step := range 12 {
		if simulation.damageCopy(random, actions) {
			damageCount++
		}
		var writers sync.WaitGroup
		for writerIndex := range values {
			reader := simulatedStore{Store: simulation.store, randomByKey: map[string]*rand.Rand{}}
			for _, copyKey := range register.CopyKeys(key) {
				reader.randomByKey[copyKey] = rand.New(rand.NewPCG(seed, random.Uint64()))
			}
			store := auditedStore{reader, simulation, rand.New(rand.NewPCG(seed, random.Uint64())), tears}
			writers.Go(func() {
				values[writerIndex] = simulation.history.runStep(t, store, values[writerIndex], writerIndex, step)
			})
		}
		writers.Wait()
		time.Sleep(4 * drawLatency(random))
	}
	time.Sleep(time.Minute)
	final, err := simulation.history.readValue(t, simulation.store, true)
	require.NoError(t, err)
	swapValue(t, simulation.store, final, "final")
	return damageCount
}

// TestSimulatedDamageAndTornWritesLoseNothing runs 500 seeds, or BILBERRY_REGISTER_SEEDS.
func TestSimulatedDamageAndTornWritesLoseNothing(t *testing.T) {
	for seed := range testenv.ReadUint(t, "BILBERRY_REGISTER_SEEDS", 500) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { assert.Positive(t, simulateDamage(t, seed)) })
		})
	}
}
