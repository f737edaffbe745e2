package failover

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
)

const (
	// activeDuration is how long before the end of its stream a tenant must have committed to be claimed at once.
	activeDuration = 10 * time.Second
	// activeTimeout is how long the claims of active tenants may delay the others.
	activeTimeout = 2 * time.Second
	// maxIdleRate bounds the claims of one stream's idle tenants, per second, and maxClusterIdleRate those of all
	// streams. A claim reads "tenants/" five times, where S3 allows 5,500 reads a second until it splits the prefix.
	maxIdleRate        = 400
	maxClusterIdleRate = 800
	idleBurst          = 64
)

// claimQueue orders the claims of one stream's tenants: first those with a recent commit, then the others at a
// bounded rate. A tenant for which a request waits passes them all.
type claimQueue struct {
	claim func(chain.TenantID) error
	// countSilentNodes returns the number of nodes whose failovers may be running.
	countSilentNodes func() int
	// active and idle are ordered by their last commits, latest first.
	active, idle []chain.TenantID
	awaited      chan chain.TenantID

	mutex sync.Mutex
	// unstarted holds the tenants whose claim has been neither started nor put into awaited.
	unstarted map[chain.TenantID]bool
	// remainingCount includes the running claims.
	remainingCount int
}

// newClaimQueue takes the times of the last commits from index, which may lack tenants.
func newClaimQueue(tenants []chain.TenantID, index pack.Index) *claimQueue {
	getCommitTime := func(tenant chain.TenantID) chain.Time { return index.Tenants[tenant].Head.Time }
	slices.SortFunc(tenants, func(a, b chain.TenantID) int {
		return cmp.Or(cmp.Compare(getCommitTime(b), getCommitTime(a)), bytes.Compare(a[:], b[:]))
	})
	queue := &claimQueue{
		awaited: make(chan chain.TenantID, len(tenants)), unstarted: map[chain.TenantID]bool{}, remainingCount: len(tenants),
	}
	for _, tenant := range tenants {
		if queue.unstarted[tenant] = true; time.Duration(index.ClosedTime-getCommitTime(tenant)) <= activeDuration {
			queue.active = append(queue.active, tenant)
		} else {
			queue.idle = append(queue.idle, tenant)
		}
	}
	return queue
}

// promoteTenants does not block. It returns the number of claims that have not ended.
func (q *claimQueue) promoteTenants(tenants []chain.TenantID) (remainingCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, tenant := range tenants {
		if q.unstarted[tenant] {
			delete(q.unstarted, tenant)
			q.awaited <- tenant
		}
	}
	return q.remainingCount
}

// runClaims attempts every claim once, and returns the error of one that has failed.
func (q *claimQueue) runClaims(ctx context.Context) error {
	var awaitedClaims, activeClaims, idleClaims errgroup.Group
	for _, group := range []*errgroup.Group{&awaitedClaims, &activeClaims, &idleClaims} {
		group.SetLimit(claimConcurrency)
	}
	var promotions sync.WaitGroup
	promotions.Go(func() {
		for tenant := range q.awaited {
			awaitedClaims.Go(func() error { return q.runClaim(tenant) })
		}
	})
	for _, tenant := range q.active {
		activeClaims.Go(func() error { return q.runUnlessStarted(tenant) })
	}
	activeEnded := make(chan struct{})
	go func() {
		defer close(activeEnded)
		_ = activeClaims.Wait() // The Wait below returns the error.
	}()
	if len(q.idle) > idleBurst {
		select {
		case <-activeEnded:
		case <-time.After(activeTimeout):
		}
	}
	limiter := rate.NewLimiter(maxIdleRate, idleBurst)
	for _, tenant := range q.idle {
		limiter.SetLimit(min(maxIdleRate, maxClusterIdleRate/rate.Limit(max(1, q.countSilentNodes()))))
		_ = limiter.Wait(ctx) // Once ctx has ended, each claim fails at once.
		idleClaims.Go(func() error { return q.runUnlessStarted(tenant) })
	}
	err := cmp.Or(activeClaims.Wait(), idleClaims.Wait())
	close(q.awaited) // No tenant is left to promote.
	promotions.Wait()
	return cmp.Or(err, awaitedClaims.Wait())
}

func (q *claimQueue) runUnlessStarted(tenant chain.TenantID) error {
	q.mutex.Lock()
	isUnstarted := q.unstarted[tenant]
	delete(q.unstarted, tenant)
	q.mutex.Unlock()
	if !isUnstarted {
		return nil
	}
	return q.runClaim(tenant)
}

func (q *claimQueue) runClaim(tenant chain.TenantID) error {
	err := q.claim(tenant)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.remainingCount--
	return err
}
