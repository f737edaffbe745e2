package api

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/control/config"
)

const (
	maxAdminRequests       = 4096
	maxTenantAdminRequests = 512
	maxRateLimiters        = 16384
	// reserveDivisor is the part of a node's limit that is reserved: for writers, or for the administrator.
	reserveDivisor = 8
	// The rate per second and the burst at which a scope's tokens may repeat one audited action.
	auditedCallRate  = 5
	auditedCallBurst = 10_000
	maxCPUShares     = 1024
	// requestOverheadBytes is the charge for a SQL request's stack, headers and pooled buffers.
	requestOverheadBytes = 32 << 10
	// bulkRequestBytes is the memory above which a SQL request is refused earlier than smaller ones.
	bulkRequestBytes = 1 << 20
)

// limits refuses work beyond the node's capacity instead of queueing it. SQL and
// admin requests are counted apart, so that an overloaded node can be administered.
type limits struct {
	sqlRequests   *limiter
	adminRequests *limiter
	operations    *limiter
	resources     resource.Account
	scheduling    schedulingMonitor
	scheduler     *timeslice.Scheduler
	cpuShares     *lru.Cache[string, *timeslice.Group]
	requestRate   int
	sqlRates      *rateTable[sqlRateKey]
	auditRates    *rateTable[auditRateKey]
}

type sqlRateKey struct {
	share      chain.TenantID
	isReadOnly bool
}

type auditRateKey struct {
	caller scope
	action string
}

func newLimits(settings config.Config, resources resource.Account, scheduler *timeslice.Scheduler) *limits {
	maxOperations := int64(settings.MaxOperations)
	isToken, isReadOnly := func(s scope) bool { return s.isToken }, func(s scope) bool { return s.isReadOnly }
	cpuShares, _ := lru.New[string, *timeslice.Group](maxCPUShares) // Fails only for a size below 1.
	return &limits{
		scheduler:     scheduler,
		cpuShares:     cpuShares,
		sqlRequests:   newLimiter("concurrent SQL requests", int64(settings.MaxRequests), int64(settings.MaxTenantRequests), isReadOnly),
		adminRequests: newLimiter("concurrent admin requests", maxAdminRequests, maxTenantAdminRequests, isToken),
		operations:    newLimiter("concurrent operations", maxOperations, (maxOperations+1)/2, isToken),
		resources:     resources,
		requestRate:   settings.TenantRequestRate,
		sqlRates:      newRateTable[sqlRateKey](settings.TenantRequestRate, settings.TenantRequestRate),
		auditRates:    newRateTable[auditRateKey](auditedCallRate, auditedCallBurst),
	}
}

func (l *limits) admitCall(c *call) error {
	if c.endpoint.body != hranaBody {
		return c.reserve(l.adminRequests, 1)
	}
	if l.sqlRequests.exceedsFairShare(c.getScope(), overloadRequestCount) && l.scheduling.isDelayed() {
		return errOverloaded
	}
	if err := c.reserve(l.sqlRequests, 1); err != nil {
		return err
	}
	c.memory = l.resources.Memory.NewAllowance(c.getOwner(), bulkRequestBytes)
	return c.memory.Charge(requestOverheadBytes)
}

// getCPUShare returns the group in which the large bodies of a tenant are decoded.
func (l *limits) getCPUShare(caller scope) *timeslice.Group {
	group, found := l.cpuShares.Get(caller.getKey())
	if !found {
		group = l.scheduler.NewGroup()
		l.cpuShares.ContainsOrAdd(caller.getKey(), group)
	}
	return group
}

// checkRate applies tenant_request_rate, with a burst of one second. Only the owner calls it.
func (l *limits) checkRate(share chain.TenantID, isReadOnly bool) error {
	if l.requestRate != 0 && !l.sqlRates.allowRequest(sqlRateKey{share, isReadOnly}) {
		return failure.Errorf(failure.RateLimited, "the tenant exceeds tenant_request_rate of %d requests per second", l.requestRate)
	}
	return nil
}

// checkAuditRate bounds what tenant tokens write to the audit log, whose space belongs to no tenant's share.
func (l *limits) checkAuditRate(c *call) error {
	if !c.identity.Admin && !l.auditRates.allowRequest(auditRateKey{c.getScope(), c.endpoint.name}) {
		return failure.Errorf(failure.RateLimited, "the tenant's tokens exceed %d audited %s calls per second, after a burst of %d",
			auditedCallRate, c.endpoint.name, auditedCallBurst)
	}
	return nil
}

// rateTable has a token bucket for each recently used key.
type rateTable[Key comparable] struct {
	perSecond, burst int
	buckets          *lru.Cache[Key, *rate.Limiter]
}

func newRateTable[Key comparable](perSecond, burst int) *rateTable[Key] {
	buckets, _ := lru.New[Key, *rate.Limiter](maxRateLimiters) // Fails only for a size below 1.
	return &rateTable[Key]{perSecond: perSecond, burst: burst, buckets: buckets}
}

func (t *rateTable[Key]) allowRequest(key Key) bool {
	bucket, found := t.buckets.Get(key)
	if !found {
		bucket = rate.NewLimiter(rate.Limit(t.perSecond), t.burst)
		t.buckets.ContainsOrAdd(key, bucket)
	}
	return bucket.Allow()
}

// limiter bounds the use of a resource, in total and by each scope.
type limiter struct {
	unit        string
	nodeLimit   int64
	tenantLimit int64
	// isLowPriority selects the scopes that may not use the last 1/reserveDivisor of nodeLimit.
	isLowPriority func(scope) bool

	mutex       sync.Mutex
	nodeUsage   int64
	tenantUsage map[scope]int64
}

func newLimiter(unit string, nodeLimit, tenantLimit int64, isLowPriority func(scope) bool) *limiter {
	return &limiter{
		unit: unit, nodeLimit: nodeLimit, tenantLimit: tenantLimit, isLowPriority: isLowPriority, tenantUsage: map[scope]int64{},
	}
}

// exceedsFairShare reports whether the node uses more than total, and caller at least an equal share of total.
func (l *limiter) exceedsFairShare(caller scope, total int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.nodeUsage > total && l.tenantUsage[caller] >= total/int64(len(l.tenantUsage))
}

// reserve takes amount for caller. Only the node's limit applies to a scope without a name.
func (l *limiter) reserve(caller scope, amount int64) (reservation, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if caller.name != "" && l.tenantUsage[caller]+amount > l.tenantLimit {
		return reservation{}, failure.Errorf(failure.RateLimited, "tenant %q is at its limit of %d %s", caller.name, l.tenantLimit, l.unit)
	}
	nodeLimit := l.nodeLimit
	if l.isLowPriority(caller) {
		nodeLimit -= min(max(nodeLimit/reserveDivisor, 1), nodeLimit-1)
	}
	if l.nodeUsage+amount > nodeLimit {
		return reservation{}, failure.Errorf(failure.RateLimited, "the node is at its limit of %d %s", nodeLimit, l.unit)
	}
	l.nodeUsage += amount
	l.tenantUsage[caller] += amount
	return reservation{l, caller, amount}, nil
}

// reservation must be released exactly once.
type reservation struct {
	limiter *limiter
	caller  scope
	amount  int64
}

func (r reservation) release() {
	r.limiter.mutex.Lock()
	defer r.limiter.mutex.Unlock()
	r.limiter.nodeUsage -= r.amount
	if r.limiter.tenantUsage[r.caller] -= r.amount; r.limiter.tenantUsage[r.caller] == 0 {
		delete(r.limiter.tenantUsage, r.caller)
	}
}
