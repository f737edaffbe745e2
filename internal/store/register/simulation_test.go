package register_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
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
	"bilberry.dev/bilberry/internal/testsupport/testenv"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/emulator/emulatortest"
)

// appendHistory checks a workload in which each change appends a unique element.
// All committed values must be prefixes of one sequence, and no read may miss one.
type appendHistory struct {
	mutex     sync.Mutex
	committed string
}

func (h *appendHistory) getCommitted() string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.committed
}

func (h *appendHistory) recordCommit(t *testing.T, value register.Value) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if data := string(value.Data); strings.HasPrefix(data, h.committed) {
		h.committed = data
	} else {
		assert.True(t, strings.HasPrefix(h.committed, data), "both %q and %q were committed", h.committed, data)
	}
}

func (h *appendHistory) runWriter(t *testing.T, store objectstore.Store, writerIndex, stepCount int) {
	var value register.Value
	for step := range stepCount {
		value = h.runStep(t, store, value, writerIndex, step)
	}
}

// runStep attempts one change, and returns the value that the writer knows afterwards.
func (h *appendHistory) runStep(t *testing.T, store objectstore.Store, value register.Value, writerIndex, step int) register.Value {
	next, err := register.Swap(t.Context(), store, key, value, fmt.Appendf(nil, "%s%d.%d ", value.Data, writerIndex, step))
	assert.False(t, failure.IsDamage(err), err)
	if err == nil {
		h.recordCommit(t, next)
		return next
	}
	if current, err := h.readValue(t, store, step%2 == 0); err == nil {
		return current
	}
	return value
}

func (h *appendHistory) readValue(t *testing.T, store objectstore.Store, heals bool) (register.Value, error) {
	committedBefore, read := h.getCommitted(), register.Read
	if heals {
		read = register.Heal
	}
	value, err := read(t.Context(), store, key)
	assert.False(t, failure.IsDamage(err), err)
	if err == nil || errors.Is(err, objectstore.ErrNotFound) {
		assert.True(t, strings.HasPrefix(string(value.Data), committedBefore), "read %q after %q was committed", value.Data, committedBefore)
	}
	if err == nil && heals {
		h.recordCommit(t, value)
	}
	return value, err
}

// simulatedStore is one writer's connection, with random latency and failed writes.
type simulatedStore struct {
	*memstore.Store
	// randomByKey has one generator per copy, which keeps parallel reads deterministic.
	randomByKey map[string]*rand.Rand
	tearsWrites bool
	// ignoresIfMatchOnAbsentKey reproduces MinIO.
	ignoresIfMatchOnAbsentKey bool
}

// drawLatency spans three orders of magnitude, so that a request can be overtaken by many changes.
func drawLatency(random *rand.Rand) time.Duration {
	return time.Duration(1 + random.Int64N(int64(time.Millisecond)<<random.IntN(11)))
}

func (s simulatedStore) Get(ctx context.Context, key string) (objectstore.Object, error) {
	time.Sleep(drawLatency(s.randomByKey[key]))
	return s.Store.Get(ctx, key)
}

func (s simulatedStore) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	random := s.randomByKey[key]
	apply := func() (string, error) {
		if _, err := s.Head(ctx, key); err != nil && s.ignoresIfMatchOnAbsentKey {
			options.IfMatch = ""
		}
		return s.Store.Put(ctx, key, data, options)
	}
	time.Sleep(drawLatency(random))
	switch fault := random.IntN(16); {
	case fault == 0:
		_, _ = apply()
	case fault == 1:
		time.AfterFunc(8*drawLatency(random), func() { _, _ = apply() })
	case fault < 6 && s.tearsWrites:
		// Short prefixes are equal in all revisions, so their ETags repeat.
		data = data[:random.IntN([]int{1, len(data)}[random.IntN(2)])]
		if _, err := apply(); err == nil && fault < 5 {
			return "", objectstore.ErrPreconditionFailed // The client's retry finds the torn object.
		}
	default:
		return apply()
	}
	return "", errInjected
}

// simulateWriters uses torn writes for even seeds, and the loss of one copy for odd seeds.
func simulateWriters(t *testing.T, seed uint64) {
	store, history := memstore.New(), &appendHistory{}
	var writers sync.WaitGroup
	for writerIndex := range 4 {
		connection := simulatedStore{store, map[string]*rand.Rand{}, seed%2 == 0, seed%4 == 1}
		for copyIndex, copyKey := range register.CopyKeys(key) {
			connection.randomByKey[copyKey] = rand.New(rand.NewPCG(seed, uint64(1+2*writerIndex+copyIndex)))
		}
		writers.Go(func() { history.runWriter(t, connection, writerIndex, 10) })
	}
	if random := rand.New(rand.NewPCG(seed, 0)); seed%2 == 1 {
		lostKey := register.CopyKeys(key)[random.IntN(2)]
		for range 20 {
			time.Sleep(4 * drawLatency(random))
			require.NoError(t, store.Delete(t.Context(), lostKey))
		}
	}
	writers.Wait()
	time.Sleep(time.Minute)
	if final, err := history.readValue(t, store, true); !errors.Is(err, objectstore.ErrNotFound) {
		swapValue(t, store, final, "final")
	}
}

// TestSimulatedWritersAgree runs 500 seeds, or BILBERRY_REGISTER_SEEDS. Replay one with -run 'Agree/^SEED$'.
func TestSimulatedWritersAgree(t *testing.T) {
	for seed := range testenv.ReadUint(t, "BILBERRY_REGISTER_SEEDS", 500) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { simulateWriters(t, seed) })
		})
	}
}

func TestWritersAgreeUnderEveryEmulatorFault(t *testing.T) {
	emulated, history := emulatortest.Start(t, emulator.ProfileNone, 1), &appendHistory{}
	var rules []emulator.Rule
	for _, fault := range emulator.ListFaults() {
		rules = append(rules, emulator.Rule{Fault: fault, Probability: new(0.04), DelayMilliseconds: 5})
	}
	emulated.SetFaults(t, rules...)
	var writers sync.WaitGroup
	for writerIndex := range 4 {
		client := emulated.OpenClient(t, objectstore.Options{})
		writers.Go(func() { history.runWriter(t, client, writerIndex, 60) })
	}
	writers.Wait()
	emulated.SetFaults(t)
	final, err := history.readValue(t, emulated.OpenClient(t, objectstore.Options{}), true)
	require.NoError(t, err)
	assert.GreaterOrEqual(t, final.Revision, uint64(30))
}
