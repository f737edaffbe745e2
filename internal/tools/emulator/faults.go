package emulator

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

// Fault names a way in which a request fails.
type Fault string

// The faults that a Rule can inject.
const (
	// FaultUnavailable answers 503.
	FaultUnavailable Fault = "unavailable"
	// FaultAbort closes the connection within the body, and applies nothing.
	FaultAbort Fault = "abort"
	// FaultPartial stores a truncated object if the condition holds, and answers 503.
	FaultPartial Fault = "partial"
	// FaultFalseSuccess answers 200 without a checksum echo, and stores nothing or a part.
	FaultFalseSuccess Fault = "false_success"
	// FaultLostResponse applies the request, and closes the connection.
	FaultLostResponse Fault = "lost_response"
	// FaultTimeout applies nothing, and closes the connection after the delay.
	FaultTimeout Fault = "timeout"
	// FaultDelayedApply answers 503, and applies the request after the delay if its condition holds then.
	FaultDelayedApply Fault = "delayed_apply"
	// FaultSlowStream adds the delay to the transfer of the body.
	FaultSlowStream Fault = "slow_stream"
	// FaultStaleListing lists the objects as they were the delay ago.
	FaultStaleListing Fault = "stale_listing"
	// FaultCorruptRead changes one random byte of the response.
	FaultCorruptRead Fault = "corrupt_read"
	// FaultConflict answers 409. A batch deletion gets 200, and fails for half of its keys.
	FaultConflict Fault = "conflict"
)

const maxFaultDelay = 24 * time.Hour

var allMethods = []string{
	objectstore.MethodPut, objectstore.MethodGet, objectstore.MethodHead, objectstore.MethodList, objectstore.MethodDelete,
}

// faultDefinitions holds the methods that each fault can affect, and its delay if a Rule sets none.
var faultDefinitions = map[Fault]struct {
	methods      []string
	defaultDelay time.Duration
}{
	FaultUnavailable:  {allMethods, 0},
	FaultAbort:        {allMethods, 0},
	FaultPartial:      {[]string{objectstore.MethodPut}, 0},
	FaultFalseSuccess: {[]string{objectstore.MethodPut}, 0},
	FaultLostResponse: {allMethods, 0},
	FaultTimeout:      {allMethods, 5 * time.Minute},
	FaultDelayedApply: {[]string{objectstore.MethodPut, objectstore.MethodDelete}, time.Second},
	FaultSlowStream:   {allMethods, time.Second},
	FaultStaleListing: {[]string{objectstore.MethodList}, 10 * time.Second},
	FaultCorruptRead:  {[]string{objectstore.MethodGet}, 0},
	FaultConflict:     {[]string{objectstore.MethodPut, objectstore.MethodDelete}, 0},
}

// ListFaults returns every Fault in alphabetical order.
func ListFaults() []Fault { return slices.Sorted(maps.Keys(faultDefinitions)) }

// Rule injects Fault into matching requests. An empty filter matches every request.
type Rule struct {
	Fault Fault `json:"fault"`
	// Probability is 1 if nil.
	Probability *float64 `json:"probability,omitempty"`
	Method      string   `json:"method,omitempty"`
	KeyContains string   `json:"key_contains,omitempty"`
	// Client is compared with objectstore.Options.ClientID, which is a node's id.
	Client            string  `json:"client,omitempty"`
	DelayMilliseconds float64 `json:"delay_ms,omitempty"`
}

// FaultPlan is the body of PUT /_emulator/faults. The first rule that fires wins.
type FaultPlan struct {
	Seed  int64  `json:"seed"`
	Rules []Rule `json:"rules"`
}

func (r Rule) validate() error {
	_, isKnown := faultDefinitions[r.Fault]
	switch {
	case !isKnown:
		return fmt.Errorf("fault is %q, expected one of %v", r.Fault, ListFaults())
	case r.Method != "" && !slices.Contains(allMethods, r.Method):
		return fmt.Errorf("method is %q, expected one of %v", r.Method, allMethods)
	case r.Probability != nil && (*r.Probability < 0 || *r.Probability > 1):
		return fmt.Errorf("probability is %v, expected 0 to 1", *r.Probability)
	case r.DelayMilliseconds < 0 || r.DelayMilliseconds > float64(maxFaultDelay.Milliseconds()):
		return fmt.Errorf("delay_ms is %v, expected 0 to %d", r.DelayMilliseconds, maxFaultDelay.Milliseconds())
	}
	return nil
}

func (r Rule) matchesRequest(method, client string, keys []string) bool {
	return slices.Contains(faultDefinitions[r.Fault].methods, method) &&
		(r.Method == "" || r.Method == method) &&
		(r.Client == "" || r.Client == client) &&
		slices.ContainsFunc(keys, func(key string) bool { return strings.Contains(key, r.KeyContains) })
}

// injectedFault is the fault of one request. The zero value is no fault.
type injectedFault struct {
	name  Fault
	delay time.Duration
	// random selects the details, such as the offset of a truncation.
	random *rand.Rand
}

// getResponseDelay returns the part of the delay that the client waits for.
func (f injectedFault) getResponseDelay() time.Duration {
	if f.name == FaultDelayedApply || f.name == FaultStaleListing {
		return 0
	}
	return f.delay
}

// drawOffset returns an offset below size, or 0 if size is 0.
func (f injectedFault) drawOffset(size int64) int64 { return f.random.Int64N(max(1, size)) }

type faultInjector struct {
	mutex  sync.Mutex
	rules  []Rule
	random *rand.Rand
}

func (i *faultInjector) setPlan(plan FaultPlan) error {
	for index, rule := range plan.Rules {
		if err := rule.validate(); err != nil {
			return fmt.Errorf("rules[%d]: %w", index, err)
		}
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.rules, i.random = plan.Rules, rand.New(rand.NewPCG(uint64(plan.Seed), 0))
	return nil
}

func (i *faultInjector) drawFault(method, client string, keys []string) injectedFault {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	for _, rule := range i.rules {
		if rule.matchesRequest(method, client, keys) && (rule.Probability == nil || i.random.Float64() < *rule.Probability) {
			delay := time.Duration(rule.DelayMilliseconds * float64(time.Millisecond))
			return injectedFault{
				name:   rule.Fault,
				delay:  cmp.Or(delay, faultDefinitions[rule.Fault].defaultDelay),
				random: rand.New(rand.NewPCG(i.random.Uint64(), i.random.Uint64())),
			}
		}
	}
	return injectedFault{}
}
