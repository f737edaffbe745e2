package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/trace"
)

// schedule holds the faults that are in effect, and the triggers that will inject more.
type schedule struct {
	trace *trace.Trace

	mutex      sync.Mutex
	injections []injection
	triggers   []*trigger
}

// event is a store request or a file call of a node.
type event struct {
	machine *cluster.Machine
	// description is "before METHOD KEY", "after METHOD KEY" or "file OPERATION PATH". After a PUT
	// that gives an index a new state, that state follows, and "owned" after one that gives a manifest a new owner.
	description string
}

// trigger injects a fault into the node that causes a later event.
type trigger struct {
	prefix, pattern string
	// skipCount is the number of matching events that pass first.
	skipCount int
	inject    func(event) injection
}

func (s *schedule) add(injected injection) {
	s.trace.Printf("fault", "%s", injected.description)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if injected.heal != nil {
		s.injections = append(s.injections, injected)
	}
}

func (s *schedule) hasStall() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.injections, func(injected injection) bool { return injected.isStall })
}

func (s *schedule) hasTrigger() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.triggers) > 0
}

// healOne ends a random fault, and reports whether there was one.
func (s *schedule) healOne(random *rand.Rand) bool {
	return s.healSelected(func() int { return random.IntN(len(s.injections)) })
}

// heal ends the last fault with description, which must be in effect.
func (s *schedule) heal(description string) {
	s.healSelected(func() (last int) {
		for index, injected := range s.injections {
			if injected.description == description {
				last = index
			}
		}
		return last
	})
}

func (s *schedule) healSelected(selectIndex func() int) bool {
	s.mutex.Lock()
	if len(s.injections) == 0 {
		s.mutex.Unlock()
		return false
	}
	index := selectIndex()
	injected := s.injections[index]
	s.injections = slices.Delete(s.injections, index, index+1)
	s.mutex.Unlock()
	s.trace.Printf("heal", "%s", injected.description)
	injected.heal()
	return true
}

func (s *schedule) arm(armed *trigger) injection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.triggers = append(s.triggers, armed)
	return injection{
		description: fmt.Sprintf("arm a trigger for event %d of %q with %q", armed.skipCount+1, armed.prefix,
			armed.pattern),
		heal: func() { s.disarm(armed) },
	}
}

func (s *schedule) disarm(armed *trigger) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.triggers = slices.DeleteFunc(s.triggers, func(other *trigger) bool { return other == armed })
}

// handleEvent fires the first trigger that is due, and reports whether there was one.
func (s *schedule) handleEvent(happened event) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, armed := range s.triggers {
		if !strings.HasPrefix(happened.description, armed.prefix) ||
			!strings.Contains(happened.description, armed.pattern) {
			continue
		}
		if armed.skipCount--; armed.skipCount < 0 {
			s.triggers = slices.Delete(s.triggers, index, index+1)
			injected := armed.inject(happened)
			s.trace.Printf("fault", "%s, triggered %s", injected.description, happened.description)
			s.injections = append(s.injections, injected)
			return true
		}
	}
	return false
}

// runFaults injects and heals random faults for a while, and then heals the remaining ones in a random order.
func (a actor) runFaults() {
	for _, machine := range a.cluster.Machines {
		a.images[machine] = append(a.images[machine], captureImage(machine))
	}
	for range 2 + a.random.IntN(7) {
		time.Sleep(a.drawPause())
		if a.random.IntN(5) == 0 && a.schedule.healOne(a.random) {
			continue
		}
		selected := pickOne(a.random, a.plan.faults...)
		if injected := selected.inject(a); injected.description != "" {
			a.recorder.addCount("fault." + selected.name)
			a.schedule.add(injected)
		}
	}
	a.healFaults()
}

func (a actor) healFaults() {
	for time.Sleep(a.drawPause()); a.schedule.healOne(a.random); {
		time.Sleep(a.drawPause())
	}
}

// drawPause is mostly short, and sometimes long enough for a failover.
func (a actor) drawPause() time.Duration {
	return drawDuration(a.random, pickOne(a.random, 100*time.Millisecond, time.Second, 3*time.Second, 3*time.Second,
		16*time.Second))
}
