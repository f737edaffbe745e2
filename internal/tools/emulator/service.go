package emulator

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/emulator/diskstore"
)

// service is the emulated store, independent of how requests reach it and of where objects are kept.
type service struct {
	options   Options
	objects   backend
	verifier  *signatureVerifier
	profile   profile
	random    *rand.Rand
	faults    faultInjector
	limiter   partitionLimiter
	traffic   trafficRecorder
	deletions deletionHistory
	uploads   multipartUploads

	// readClock gives the times of objects, which clients compare with the Date header.
	readClock func() time.Time
	onRequest func(RequestEvent)
	// beforeReplace receives a nil next for a deletion.
	beforeReplace func(client, key string, next *diskstore.Object)

	// shutdownMutex is read-locked while a request or a delayed write uses objects.
	shutdownMutex sync.RWMutex
	lifetime      context.Context
	stop          context.CancelFunc
}

func newService(options Options, objects backend, seed uint64) *service {
	result := &service{
		options: options, objects: objects, limiter: partitionLimiter{shardCount: options.ShardCount},
		profile: profiles[options.Profile], verifier: newSignatureVerifier(options.Credentials),
		random:    rand.New(&lockedSource{source: rand.NewPCG(seed, 0)}),
		readClock: time.Now,
		onRequest: func(RequestEvent) {}, beforeReplace: func(string, string, *diskstore.Object) {},
	}
	result.lifetime, result.stop = context.WithCancel(context.Background())
	return result
}

// SetFaults replaces the fault rules. Faults that have already fired are not cancelled.
func (s *service) SetFaults(seed int64, rules ...Rule) error {
	if err := s.faults.setPlan(FaultPlan{Seed: seed, Rules: rules}); err != nil {
		return failure.Errorf(failure.InvalidRequest, "%w", err)
	}
	return nil
}

// Close aborts all requests and delayed writes, and releases the objects.
func (s *service) Close() error {
	s.stop()
	s.shutdownMutex.Lock()
	defer s.shutdownMutex.Unlock()
	return s.objects.Close()
}

// runUnlessClosed reports whether it ran operation.
func (s *service) runUnlessClosed(operation func()) bool {
	s.shutdownMutex.RLock()
	defer s.shutdownMutex.RUnlock()
	if s.lifetime.Err() != nil {
		return false
	}
	operation()
	return true
}

// lockedSource makes a rand.Source safe for concurrent use.
type lockedSource struct {
	mutex  sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.source.Uint64()
}
