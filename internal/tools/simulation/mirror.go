package simulation

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

const (
	// One in mirroredSeedPeriod seeds has a mirror.
	mirroredSeedPeriod = 3
	maxMirrorLifetime  = 90 * time.Second
	maxMirrorDowntime  = 30 * time.Second
	maxDrillInterval   = 40 * time.Second
	maxTargetLatency   = 100 * time.Millisecond
)

var errTargetFault = failure.Errorf(failure.Unavailable, "the simulation fails a request to the mirror's store")

// faultFreeKey marks the context of a request to the target that takes no time and cannot fail.
type faultFreeKey struct{}

// mirrorRun is the mirror of one seed. Its processes are killed and duplicated, and its store fails requests.
// It has a generator of its own, so a seed draws the same plan with and without it.
type mirrorRun struct {
	actor
	target   *memstore.Store
	options  mirror.Options
	isHealed atomic.Bool
	workers  sync.WaitGroup
	stop     context.CancelFunc
	// restored has the points that a drill has restored. Only the drills and the final audit use it.
	restored map[chain.TenantID]map[chain.Txid]bool
}

// startMirror returns nil for a seed without one.
func (r *run) startMirror(seed uint64) *mirrorRun {
	if seed%mirroredSeedPeriod != 0 {
		return nil
	}
	random := rand.New(rand.NewPCG(seed, 0))
	m := &mirrorRun{actor: actor{r, random}, target: memstore.New(), restored: map[chain.TenantID]map[chain.Txid]bool{}}
	m.options = mirror.Options{
		Grace: pickOne(random, 2*time.Second, time.Hour), ScrubInterval: pickOne(random, time.Minute, 24*time.Hour),
	}
	shardCount, failureRate := pickOne[uint32](random, 1, 1, 2), pickOne(random, 0, 0.01, 0.05)
	r.trace.Printf("plan", "mirror=%+v shards=%d failure_rate=%g", m.options, shardCount, failureRate)
	m.target.SetHook(m.newTargetHook(splitRandom(random), failureRate))
	var ctx context.Context
	ctx, m.stop = context.WithCancel(r.lifetime)
	// Two processes of one shard race with each other.
	for index := range pickOne(random, shardCount, 2) {
		shard, random := mirror.Shard{Index: index % shardCount, Count: shardCount}, splitRandom(random)
		m.workers.Go(func() { m.superviseProcess(ctx, shard, random) })
	}
	m.workers.Go(func() {
		for contextutil.Sleep(ctx, drawDuration(random, maxDrillInterval)) {
			m.runDrill()
		}
	})
	return m
}

// newTargetHook fails a request before or after it takes effect.
func (m *mirrorRun) newTargetHook(random *rand.Rand, failureRate float64) memstore.Hook {
	var mutex sync.Mutex
	return func(ctx context.Context, _ memstore.Request, apply func() error) error {
		if ctx.Value(faultFreeKey{}) != nil {
			return apply()
		}
		mutex.Lock()
		latency, draw := drawDuration(random, maxTargetLatency), random.Float64()
		mutex.Unlock()
		time.Sleep(latency) // The request of a killed process still arrives.
		if draw >= failureRate || m.isHealed.Load() {
			return apply()
		}
		if draw < failureRate/2 {
			_ = apply() // The response is lost.
		}
		return errTargetFault
	}
}

func (m *mirrorRun) superviseProcess(ctx context.Context, shard mirror.Shard, random *rand.Rand) {
	for {
		lifetime, cancel := context.WithTimeout(ctx, drawDuration(random, maxMirrorLifetime))
		err := m.runProcess(lifetime, shard)
		cancel()
		m.trace.Printf("mirror", "a process of shard %d has ended: %v", shard.Index, err)
		if !contextutil.Sleep(ctx, drawDuration(random, pickOne(random, time.Second, maxMirrorDowntime))) {
			return
		}
	}
}

func (m *mirrorRun) runProcess(ctx context.Context, shard mirror.Shard) error {
	source, err := m.cluster.OpenStore(ctx)
	if err != nil {
		return err
	}
	readOnly := objectstore.GuardWrites(source, func(context.Context) error {
		m.recorder.reportViolation("mirror_wrote_source", "a mirror process has tried to change the source")
		return errors.ErrUnsupported
	})
	options := m.options
	options.Shard = shard
	process, err := mirror.New(ctx, readOnly, m.target, options)
	if err != nil {
		return err
	}
	return process.Follow(ctx)
}

// cloneTarget returns the mirror's bucket as it is now.
func (m *mirrorRun) cloneTarget() *memstore.Store {
	ctx, clone := context.WithValue(m.lifetime, faultFreeKey{}, true), memstore.New()
	for object := range m.target.List(ctx, "", "") {
		if content, err := m.target.Get(ctx, object.Key); err == nil {
			clone.AddShared(content.Data, object)
		}
	}
	return clone
}
