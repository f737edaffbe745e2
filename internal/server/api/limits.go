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
	maxCPUShares           = 1024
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
	rateLimiters  *lru.Cache[chain.TenantID, *rate.Limiter]
}

func newLimits(settings config.Config, resources resource.Account, scheduler *timeslice.Scheduler) *limits {
	maxOperations := int64(settings.MaxOperations)
	rateLimiters, _ := lru.New[chain.TenantID, *rate.Limiter](maxRateLimiters) // Fails only for a size below 1.
	cpuShares, _ := lru.New[string, *timeslice.Group](maxCPUShares)
	return &limits{
		scheduler:     scheduler,
		cpuShares:     cpuShares,
		sqlRequests:   newLimiter("concurrent SQL requests", int64(settings.MaxRequests), int64(settings.MaxTenantRequests)),
		adminRequests: newLimiter("concurrent admin requests", maxAdminRequests, maxTenantAdminRequests),
		operations:    newLimiter("concurrent operations", maxOperations, (maxOperations+1)/2),
		resources:     resources,
		requestRate:   settings.TenantRequestRate,
		rateLimiters:  rateLimiters,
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
func (l *limits) getCPUShare(tenantName string) *timeslice.Group {
	group, found := l.cpuShares.Get(tenantName)
	if !found {
		group = l.scheduler.NewGroup()
		l.cpuShares.ContainsOrAdd(tenantName, group)
	}
	return group
}

// checkRate applies tenant_request_rate, with a burst of one second. Only the owner calls it.
func (l *limits) checkRate(tenant chain.TenantID) error {
	if l.requestRate == 0 {
		return nil
	}
	bucket, found := l.rateLimiters.Get(tenant)
	if !found {
		bucket = rate.NewLimiter(rate.Limit(l.requestRate), l.requestRate)
		l.rateLimiters.ContainsOrAdd(tenant, bucket)
	}
	if !bucket.Allow() {
		return failure.Errorf(failure.RateLimited, "the tenant exceeds tenant_request_rate of %d requests per second", l.requestRate)
	}
	return nil
}

// limiter bounds the use of a resource, in total and by each tenant.
type limiter struct {
	unit        string
	nodeLimit   int64
	tenantLimit int64

	mutex       sync.Mutex
	nodeUsage   int64
	tenantUsage map[string]int64
}

func newLimiter(unit string, nodeLimit, tenantLimit int64) *limiter {
	return &limiter{unit: unit, nodeLimit: nodeLimit, tenantLimit: tenantLimit, tenantUsage: map[string]int64{}}
}

// exceedsFairShare reports whether the node uses more than total, and tenant at least an equal share of total.
func (l *limiter) exceedsFairShare(tenant string, total int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.nodeUsage > total && l.tenantUsage[tenant] >= total/int64(len(l.tenantUsage))
}

// reserve takes amount for tenant, which is "" for work that belongs to no tenant.
func (l *limiter) reserve(tenant string, amount int64) (reservation, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if tenant != "" && l.tenantUsage[tenant]+amount > l.tenantLimit {
		return reservation{}, failure.Errorf(failure.RateLimited, "tenant %q is at its limit of %d %s", tenant, l.tenantLimit, l.unit)
	}
	if l.nodeUsage+amount > l.nodeLimit {
		return reservation{}, failure.Errorf(failure.RateLimited, "the node is at its limit of %d %s", l.nodeLimit, l.unit)
	}
	l.nodeUsage += amount
	l.tenantUsage[tenant] += amount
	return reservation{l, tenant, amount}, nil
}

// reservation must be released exactly once.
type reservation struct {
	limiter *limiter
	tenant  string
	amount  int64
}

func (r reservation) release() {
	r.limiter.mutex.Lock()
	defer r.limiter.mutex.Unlock()
	r.limiter.nodeUsage -= r.amount
	if r.limiter.tenantUsage[r.tenant] -= r.amount; r.limiter.tenantUsage[r.tenant] == 0 {
		delete(r.limiter.tenantUsage, r.tenant)
	}
}
