package gateway

import (
	"context"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/server/auth"
)

var busyScope, quietScope = Scope{Name: "busy"}, Scope{Name: "quiet"}

// newBusyLimits returns the limits of a node whose tenant "busy" exceeds the burst, and whose cores have a backlog.
func newBusyLimits(t *testing.T) *Limits {
	account := resource.NewAccount(resource.Capacities{CPUs: 2, MemoryBytes: 4 << 30, Descriptors: 600})
	limits := newLimits(config.Default(), account, nil)
	limits.admission.countRunnable = func() int64 { return 1000 }
	require.NoError(t, getError(limits.SQLRequests.Reserve(busyScope, limits.admission.burstCount+1)))
	return limits
}

func newTestCall(ctx context.Context, tenant string, body BodyKind) *Call {
	return &Call{Request: new(http.Request).WithContext(ctx), Endpoint: &Endpoint{Body: body}, TenantName: tenant}
}

func addRequests(t *testing.T, queue *admissionQueue, caller Scope, count int) (outcomes []chan error) {
	for range count {
		outcome, _ := queue.addRequest(caller)
		require.NotNil(t, outcome)
		outcomes = append(outcomes, outcome)
	}
	return outcomes
}

// drawOutcomes has a "+" for each request that has started, a "-" for a refused one and a "." for one that waits.
func drawOutcomes(outcomes []chan error) string {
	var text strings.Builder
	for _, outcome := range outcomes {
		select {
		case err := <-outcome:
			outcome <- err
			text.WriteString(map[bool]string{true: "+", false: "-"}[err == nil])
		default:
			text.WriteString(".")
		}
	}
	return text.String()
}

func TestOnlyABusyScopeWaitsAndOnlyDuringACPUBacklog(t *testing.T) {
	queue := newBusyLimits(t).admission
	require.True(t, queue.mustWait(busyScope))
	require.False(t, queue.mustWait(quietScope))
	queue.countRunnable = func() int64 { return 0 }
	require.False(t, queue.mustWait(busyScope), "its requests wait for a disk or a lock")

	addRequests(t, queue, Scope{Name: "other"}, 1)
	require.True(t, queue.mustWait(Scope{Name: "other"}), "a request must not pass earlier ones")
	require.False(t, queue.mustWait(quietScope))
}

func TestScopesTakeTurnsInTheOrderOfTheirRequests(t *testing.T) {
	queue := newBusyLimits(t).admission
	first, second := addRequests(t, queue, busyScope, 12), addRequests(t, queue, quietScope, 2)
	require.True(t, queue.startBatch(turnLength+1))
	require.Equal(t, "++++++++.... +.", drawOutcomes(first)+" "+drawOutcomes(second))
	require.True(t, queue.startBatch(2))
	require.Equal(t, "+++++++++... ++", drawOutcomes(first)+" "+drawOutcomes(second))
	require.False(t, queue.startBatch(100))
	require.Empty(t, queue.queues)
	require.Zero(t, queue.waitingCount)
}

func TestOverdueRequestsAreRefusedAndTakeNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newBusyLimits(t).admission
		outcomes := addRequests(t, queue, busyScope, 3)
		time.Sleep(admissionTimeout + 1)
		outcomes = append(outcomes, addRequests(t, queue, busyScope, 2)...)
		queue.startBatch(1)
		require.Equal(t, "---+.", drawOutcomes(outcomes))
		require.Equal(t, failure.RateLimited, failure.CodeOf(<-outcomes[0]))
	})
}

func TestFullQueueRefusesOnlyTheScopesWithTheirShare(t *testing.T) {
	limits := newBusyLimits(t)
	addRequests(t, limits.admission, busyScope, 100) // A third of the connections.
	require.ErrorIs(t, limits.admitCall(newTestCall(t.Context(), "busy", SQLRequestBody)), errQueueFull)
	require.NoError(t, limits.admitCall(newTestCall(t.Context(), "busy", JSONBody)))
	require.NoError(t, limits.admitCall(newTestCall(t.Context(), "quiet", SQLRequestBody)))
	addRequests(t, limits.admission, quietScope, 50)
	require.ErrorIs(t, limits.admission.waitForTurn(t.Context(), quietScope), errQueueFull)
}

func TestWaitingRequestsStartAlthoughNoneEndsAndTheBacklogLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := newBusyLimits(t)
		var requests sync.WaitGroup
		for range 100 {
			requests.Go(func() { assert.NoError(t, limits.admitCall(newTestCall(t.Context(), "busy", SQLRequestBody))) })
		}
		requests.Wait()
		require.Equal(t, limits.admission.burstCount+101, limits.SQLRequests.GetUsage())
	})
}

func TestForwardedRequestHoldsMemoryUntilItsClientLeaves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := newBusyLimits(t)
		addRequests(t, limits.admission, busyScope, 1) // No dispatcher runs then.
		ctx, cancel := context.WithCancel(t.Context())
		c, outcome := newTestCall(ctx, "busy", SQLMessageBody), make(chan error)
		c.FromPeer, c.Request.ContentLength = true, 1000
		go func() { outcome <- limits.admitCall(c) }()
		synctest.Wait()
		require.EqualValues(t, requestOverheadBytes+1000, limits.resources.Memory.GetUsage().Reserved)
		cancel()
		require.Equal(t, failure.RateLimited, failure.CodeOf(<-outcome))
		require.Zero(t, limits.resources.Memory.GetUsage().Reserved)
	})
}

func TestWaitingRequestsAreCountedForTheTenantThatTheyAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := newBusyLimits(t)
		forkToken := auth.Identity{TokenID: "token", Grant: auth.Grant{TenantName: "fork", ShareName: "busy"}}
		addRequests(t, limits.admission, SelectScope(forkToken, "fork"), 1) // No dispatcher runs then.
		for range 3 {
			c := newTestCall(t.Context(), "fork", SQLRequestBody)
			c.Identity = forkToken
			go func() { assert.NoError(t, limits.admitCall(c)) }()
		}
		synctest.Wait()
		require.Equal(t, 3, limits.CountWaitingRequests("fork"))
		require.Zero(t, limits.CountWaitingRequests("busy"))
		limits.admission.startBatch(4)
		synctest.Wait()
		require.Empty(t, limits.waitingCounts)
	})
}

func TestRunnableGoroutinesAreCounted(t *testing.T) {
	var isStopped atomic.Bool
	var loops sync.WaitGroup
	defer loops.Wait()
	defer isStopped.Store(true)
	for range runtime.GOMAXPROCS(0) + 200 {
		loops.Go(func() {
			for !isStopped.Load() {
				runtime.Gosched()
			}
		})
	}
	require.Greater(t, countRunnableGoroutines(), int64(100))
}
