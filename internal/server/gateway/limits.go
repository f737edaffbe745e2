package gateway

import (
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/httpmux"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/timeslice"
	"bilberry.dev/bilberry/internal/control/config"
)

const (
	// MaxAdminRequests is the limit of concurrent admin requests on a node.
	MaxAdminRequests       = 4096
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

// Limits refuses work beyond the node's capacity. SQL and
// admin requests are counted apart, so that an overloaded node can be administered.
type Limits struct {
	SQLRequests   *Limiter
	AdminRequests *Limiter
	Operations    *Limiter
	// TransactionEnds counts the calls of AdmitTransactionEnd.
	TransactionEnds *Limiter
	resources       resource.Account
	admission       *admissionQueue
	scheduler       *timeslice.Scheduler
	cpuShares       *lru.Cache[string, *timeslice.Group]
	requestRate     int
	sqlRates        *RateTable[sqlRateKey]
	auditRates      *RateTable[auditRateKey]

	waitingMutex sync.Mutex
	// waitingCounts has the requests in admission by the name that they address, which for a fork is not their scope's.
	waitingCounts map[string]int
}

type sqlRateKey struct {
	share      chain.TenantID
	isReadOnly bool
}

type auditRateKey struct {
	caller Scope
	action string
}

func newLimits(settings config.Config, resources resource.Account, scheduler *timeslice.Scheduler) *Limits {
	maxOperations := int64(settings.MaxOperations)
	isToken, isReadOnly := func(s Scope) bool { return s.IsToken }, func(s Scope) bool { return s.IsReadOnly }
	cpuShares, _ := lru.New[string, *timeslice.Group](maxCPUShares) // Fails only for a size below 1.
	requests := newLimiter("concurrent SQL requests",
		int64(settings.MaxRequests), int64(settings.MaxTenantRequests), isReadOnly)
	return &Limits{
		admission:       newAdmissionQueue(requests, resources),
		scheduler:       scheduler,
		cpuShares:       cpuShares,
		SQLRequests:     requests,
		AdminRequests:   newLimiter("concurrent admin requests", MaxAdminRequests, maxTenantAdminRequests, isToken),
		Operations:      newLimiter("concurrent operations", maxOperations, (maxOperations+1)/2, isToken),
		TransactionEnds: newLimiter("concurrent ends of transactions", maxTransactionEnds, MaxTenantTransactionEnds, isReadOnly),
		resources:       resources,
		requestRate:     settings.TenantRequestRate,
		sqlRates:        NewRateTable[sqlRateKey](settings.TenantRequestRate, settings.TenantRequestRate),
		auditRates:      NewRateTable[auditRateKey](auditedCallRate, auditedCallBurst),
		waitingCounts:   map[string]int{},
	}
}

func (l *Limits) admitCall(c *Call) error {
	if !c.Endpoint.isSQL() {
		return c.reserve(l.AdminRequests, 1)
	}
	if l.admission.mustWait(c.GetScope()) {
		if err := l.waitForAdmission(c); err != nil {
			return err
		}
	}
	if err := c.reserve(l.SQLRequests, 1); err != nil {
		return err
	}
	c.Memory = l.resources.Memory.NewAllowance(c.GetOwner(), bulkRequestBytes)
	return c.Memory.Charge(requestOverheadBytes)
}

// waitForAdmission charges a forwarded request, which shares its connection. Any other is covered by its own.
func (l *Limits) waitForAdmission(c *Call) error {
	if c.FromPeer {
		bodyBytes := min(max(c.Request.ContentLength, 0), httpmux.MaxBodyBytes)
		held, err := l.resources.Memory.Reserve(c.GetOwner(), requestOverheadBytes+bodyBytes)
		if err != nil {
			return err
		}
		defer held.Release()
	}
	l.addWaitingCount(c.TenantName, 1)
	defer l.addWaitingCount(c.TenantName, -1)
	return l.admission.waitForTurn(c.GetContext(), c.GetScope())
}

func (l *Limits) addWaitingCount(tenantName string, delta int) {
	l.waitingMutex.Lock()
	defer l.waitingMutex.Unlock()
	if l.waitingCounts[tenantName] += delta; l.waitingCounts[tenantName] == 0 {
		delete(l.waitingCounts, tenantName)
	}
}

// CountWaitingRequests returns the number of SQL requests to tenantName that wait for a CPU.
func (l *Limits) CountWaitingRequests(tenantName string) int {
	l.waitingMutex.Lock()
	defer l.waitingMutex.Unlock()
	return l.waitingCounts[tenantName]
}

// getCPUShare returns the group in which the large bodies of a tenant are decoded.
func (l *Limits) getCPUShare(caller Scope) *timeslice.Group {
	group, found := l.cpuShares.Get(caller.getKey())
	if !found {
		group = l.scheduler.NewGroup()
		l.cpuShares.ContainsOrAdd(caller.getKey(), group)
	}
	return group
}

// CheckRate applies tenant_request_rate, with a burst of one second. Only the owner calls it.
func (l *Limits) CheckRate(share chain.TenantID, isReadOnly bool) error {
	if l.requestRate != 0 && !l.sqlRates.AllowRequest(sqlRateKey{share, isReadOnly}) {
		return failure.Errorf(failure.RateLimited, "the tenant exceeds tenant_request_rate of %d requests per second", l.requestRate)
	}
	return nil
}

// CheckAuditRate bounds what tenant tokens write to the audit log, whose space belongs to no tenant's share.
func (l *Limits) CheckAuditRate(c *Call) error {
	if !c.Identity.Admin && !l.auditRates.AllowRequest(auditRateKey{c.GetScope(), c.Endpoint.Name}) {
		return failure.Errorf(failure.RateLimited, "the tenant's tokens exceed %d audited %s calls per second, after a burst of %d",
			auditedCallRate, c.Endpoint.Name, auditedCallBurst)
	}
	return nil
}

// RateTable has a token bucket for each recently used key.
type RateTable[Key comparable] struct {
	perSecond, burst int
	buckets          *lru.Cache[Key, *rate.Limiter]
}

// NewRateTable returns a table whose keys each get perSecond requests, after burst.
func NewRateTable[Key comparable](perSecond, burst int) *RateTable[Key] {
	buckets, _ := lru.New[Key, *rate.Limiter](maxRateLimiters) // Fails only for a size below 1.
	return &RateTable[Key]{perSecond: perSecond, burst: burst, buckets: buckets}
}

// AllowRequest takes a token of key, if it has one.
func (t *RateTable[Key]) AllowRequest(key Key) bool {
	bucket, found := t.buckets.Get(key)
	if !found {
		bucket = rate.NewLimiter(rate.Limit(t.perSecond), t.burst)
		t.buckets.ContainsOrAdd(key, bucket)
	}
	return bucket.Allow()
}

// Limiter bounds the use of a resource, in total and by each scope.
type Limiter struct {
	unit        string
	nodeLimit   int64
	tenantLimit int64
	// isLowPriority selects the scopes that may not use the last 1/reserveDivisor of nodeLimit.
	isLowPriority func(Scope) bool

	mutex       sync.Mutex
	nodeUsage   int64
	tenantUsage map[Scope]int64
}

func newLimiter(unit string, nodeLimit, tenantLimit int64, isLowPriority func(Scope) bool) *Limiter {
	return &Limiter{
		unit: unit, nodeLimit: nodeLimit, tenantLimit: tenantLimit, isLowPriority: isLowPriority, tenantUsage: map[Scope]int64{},
	}
}

// GetUsage returns the amount that all scopes have reserved.
func (l *Limiter) GetUsage() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.nodeUsage
}

// exceedsFairShare reports whether the node uses more than total, and caller at least an equal share of total.
func (l *Limiter) exceedsFairShare(caller Scope, total int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.nodeUsage > total && l.tenantUsage[caller] >= total/int64(len(l.tenantUsage))
}

// Reserve takes amount for caller. Only the node's limit applies to a scope without a name.
func (l *Limiter) Reserve(caller Scope, amount int64) (Reservation, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if caller.Name != "" && l.tenantUsage[caller]+amount > l.tenantLimit {
		return Reservation{}, failure.Errorf(failure.RateLimited, "tenant %q is at its limit of %d %s", caller.Name, l.tenantLimit, l.unit)
	}
	nodeLimit := l.nodeLimit
	if l.isLowPriority(caller) {
		nodeLimit -= min(max(nodeLimit/reserveDivisor, 1), nodeLimit-1)
	}
	if l.nodeUsage+amount > nodeLimit {
		return Reservation{}, failure.Errorf(failure.RateLimited, "the node is at its limit of %d %s", nodeLimit, l.unit)
	}
	l.nodeUsage += amount
	l.tenantUsage[caller] += amount
	return Reservation{l, caller, amount}, nil
}

// Reservation must be released exactly once.
type Reservation struct {
	limiter *Limiter
	caller  Scope
	amount  int64
}

// Release returns the amount to its limiter.
func (r Reservation) Release() {
	r.limiter.mutex.Lock()
	defer r.limiter.mutex.Unlock()
	r.limiter.nodeUsage -= r.amount
	if r.limiter.tenantUsage[r.caller] -= r.amount; r.limiter.tenantUsage[r.caller] == 0 {
		delete(r.limiter.tenantUsage, r.caller)
	}
}
