// Package simulation runs the state machines of package protocol against
// simulated disks, a network and a store. One seed determines a whole run.
//
// A run follows one stream through its epochs. A phase with faults checks
// safety, and a phase without them also checks liveness.
package simulation

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
)

// Times are in simulated milliseconds.
const (
	tickInterval    = 100
	suspectTimeout  = protocol.SuspectTicks * tickInterval
	faultDuration   = 20 * suspectTimeout
	livenessTimeout = 100 * suspectTimeout

	ownerName = "n0"
)

// Defect is a deliberate bug in the simulated driver, which the checks must detect.
type Defect int

// The defects.
const (
	NoDefect          Defect = iota
	RemovedFence             // A replica answers a fence without applying it, and ignores the seal.
	SkippedFsync             // A replica acknowledges frames without an fsync.
	SkippedValidation        // The leader accepts every new load ID of a copy.
	TrustedDisk              // A recovery assumes that no copy was rolled back.
)

// Result counts what happened in one run.
type Result struct {
	Events, AcknowledgedBytes, ConfirmedRounds, Seals, ReplicaChanges, DamagedFrames int
	// ReplacedMachines counts the lost nodes that a recovery waited for until they returned with an empty disk.
	ReplacedMachines int
}

// leavingStartTime lets the leaving node become a member first.
const leavingStartTime = 3 * suspectTimeout

type simulation struct {
	// leavingNode, unless it is "", asks not to be a member.
	leavingNode string
	// fullNodes ask for no more frames.
	fullNodes []*node

	random *rand.Rand
	defect Defect
	now    int
	events eventQueue
	result Result
	err    error

	scenario scenario
	healed   bool
	nodes    []*node
	// blockedUntil holds the end of the partition of each direction between two nodes.
	blockedUntil map[[2]string]int
	index        index
	acknowledged map[uint64]uint64 // The highest durable offset by epoch.
	seals        map[uint64]seal
}

// Run simulates one seed and returns the first violation of safety or liveness.
func Run(seed uint64, defect Defect) (Result, error) {
	s := &simulation{
		random: rand.New(rand.NewPCG(seed, 0)), defect: defect, index: index{state: protocol.EpochSealed},
		blockedUntil: map[[2]string]int{}, acknowledged: map[uint64]uint64{}, seals: map[uint64]seal{},
	}
	s.drawScenario()
	if seed%4 == 0 && s.scenario.kind != oneFaultyReplica {
		s.leavingNode = s.nodes[2].name
	}
	if seed%3 == 0 {
		s.fullNodes = s.nodes[1 : 2+seed%2]
	}
	for _, n := range s.nodes {
		n.startProcess()
	}
	s.scheduleFault()
	s.runUntil(faultDuration, func() bool { return false })
	s.healFaults()
	s.checkLiveness()
	if s.err != nil {
		return s.result, fmt.Errorf("seed %d at %d ms: %w", seed, s.now, s.err)
	}
	return s.result, nil
}

// runUntil reports whether condition became true before deadline.
func (s *simulation) runUntil(deadline int, condition func() bool) bool {
	for s.err == nil && len(s.events) > 0 && s.events[0].time <= deadline && !condition() {
		next := heap.Pop(&s.events).(event)
		s.now = next.time
		s.result.Events++
		next.run()
	}
	return condition()
}

func (s *simulation) scheduleEvent(delay int, run func()) {
	heap.Push(&s.events, event{time: s.now + delay, run: run})
}

func (s *simulation) drawChance(percent int) bool { return s.random.IntN(100) < percent }
func (s *simulation) drawNonce() uint64           { return s.random.Uint64() | 1 }

// drawLatency returns up to typical, or during the fault phase sometimes several timeouts.
func (s *simulation) drawLatency(typical int) int {
	if !s.healed && s.drawChance(s.scenario.delayPercent) {
		return s.drawFaultDuration()
	}
	return 1 + s.random.IntN(typical)
}

func (s *simulation) findNode(name string) *node { return s.nodes[name[1]-'0'] }

// sendMessages delivers each message zero, one or two times, in any order, to whichever process then runs on its node.
func (s *simulation) sendMessages(messages ...protocol.Message) {
	for _, message := range messages {
		if message.From == s.leavingNode && s.now >= leavingStartTime {
			message.Flags |= protocol.FlagLeaving
		}
		message.Flags |= protocol.FlagFull.When(slices.Contains(s.fullNodes, s.findNode(message.From)))
		deliveryCount := 1
		if !s.healed && s.drawChance(s.scenario.lossPercent) {
			deliveryCount = 2 * s.random.IntN(2)
		}
		if s.now < s.blockedUntil[[2]string{message.From, message.To}] {
			continue
		}
		for range deliveryCount {
			s.scheduleEvent(s.drawLatency(10), func() {
				if p := s.findNode(message.To).process; p != nil {
					p.runWhenResumed(func() { p.receiveMessage(message) })
				}
			})
		}
	}
}

func buildLogID(epoch uint64) protocol.LogID {
	return protocol.LogID{Stream: chain.StreamID{Node: ownerName}, Epoch: epoch}
}

type event struct {
	time int
	run  func()
}

// eventQueue implements heap.Interface.
type eventQueue []event

func (q *eventQueue) Len() int           { return len(*q) }
func (q *eventQueue) Less(i, j int) bool { return (*q)[i].time < (*q)[j].time }
func (q *eventQueue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *eventQueue) Push(value any)     { *q = append(*q, value.(event)) }

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}
