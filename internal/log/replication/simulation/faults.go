package simulation

import (
	"fmt"

	"bilberry.dev/bilberry/internal/log/replication/protocol"
)

const (
	maxFaultDuration = 12_800
	// maxReturnDelay exceeds every timeout of the protocol.
	maxReturnDelay = 40 * suspectTimeout
)

type scenarioKind int

const (
	intactDisks    scenarioKind = iota // Any node crashes, pauses or is partitioned.
	oneEmptyDisk                       // In addition, faultyNode may return with an empty disk.
	oneOldDisk                         // In addition, faultyNode may return with an earlier image of its disk.
	oneDamagedDisk                     // In addition, frames on the disk of faultyNode are damaged, also while it runs.
	manyEmptyDisks                     // In addition, any node may return with an empty disk.
	// oneFaultyReplica has store outages and faults of one replica only. None may cause a failover.
	oneFaultyReplica
	scenarioKindCount
)

// scenario holds the parameters that a seed draws.
type scenario struct {
	kind                       scenarioKind
	replicaCount               int
	faultyNode                 *node
	lostNode                   *node // Does not return after the fault phase. May be nil.
	lateNode                   *node // Returns long after the fault phase. May be nil.
	faultInterval              int
	appendPercent, shipPercent int

	lossPercent, delayPercent, storeFailurePercent, diskFullPercent int
}

func drawElement[T any](s *simulation, values ...T) T { return values[s.random.IntN(len(values))] }

func (s *simulation) drawFaultDuration() int {
	return 1 + s.random.IntN(maxFaultDuration>>drawElement(s, 0, 0, 1, 2, 4, 6, 8))
}

func (s *simulation) drawScenario() {
	for number := range drawElement(s, 3, 3, 4, 5) {
		s.nodes = append(s.nodes, &node{
			simulation: s, name: fmt.Sprint("n", number), disk: disk{}, tickInterval: tickInterval,
		})
	}
	s.scenario = scenario{
		kind: scenarioKind(s.random.IntN(int(scenarioKindCount))), replicaCount: 2, faultyNode: s.nodes[1],
		faultInterval: drawElement(s, 500, 1500, 5000), appendPercent: drawElement(s, 5, 40, 90), shipPercent: drawElement(s, 0, 3, 30),
	}
	if s.scenario.kind == oneFaultyReplica {
		return
	}
	s.scenario.replicaCount, s.scenario.faultyNode = drawElement(s, 1, 2, 2, 2, 2, 3), drawElement(s, s.nodes...)
	s.scenario.lossPercent, s.scenario.delayPercent = drawElement(s, 0, 2, 25), drawElement(s, 0, 1, 5)
	s.scenario.storeFailurePercent, s.scenario.diskFullPercent = drawElement(s, 0, 5, 30), drawElement(s, 0, 0, 3)
	if s.scenario.kind != manyEmptyDisks && s.drawChance(50) {
		s.scenario.lostNode = s.scenario.faultyNode
	}
	if s.drawChance(30) {
		s.scenario.lateNode = drawElement(s, s.nodes...)
	}
}

func (s *simulation) scheduleFault() {
	s.scheduleEvent(s.random.IntN(2*s.scenario.faultInterval), func() {
		if s.healed {
			return
		}
		if s.scenario.kind != oneFaultyReplica {
			s.injectFault(drawElement(s, s.nodes...))
		} else if s.index.state == protocol.EpochOpen {
			s.injectFault(s.scenario.faultyNode)
		}
		s.scheduleFault()
	})
}

func (s *simulation) injectFault(target *node) {
	inject := drawElement(s, s.restartNode, s.restartNode, s.restartNode, s.pauseNode, s.partitionNode, s.partitionNode,
		s.blockStore, s.changeClock, s.saveDiskImage, s.restartAllNodes, s.isolateOwner, s.damageFrame, s.hideLastCommits)
	inject(target, s.drawFaultDuration())
}

func (s *simulation) restartNode(target *node, duration int) {
	target.crashProcess()
	isFaulty := s.scenario.kind != intactDisks &&
		(target == s.scenario.faultyNode || s.scenario.kind == manyEmptyDisks && s.drawChance(30))
	if isFaulty && s.drawChance(60) {
		s.replaceDisk(target)
	}
	s.scheduleEvent(duration, func() {
		if !s.healed {
			target.startProcess()
		}
	})
}

func (s *simulation) restartAllNodes(_ *node, duration int) {
	if s.scenario.kind == oneFaultyReplica || s.drawChance(70) {
		return
	}
	for _, n := range s.nodes {
		s.restartNode(n, s.random.IntN(duration))
	}
}

func (s *simulation) replaceDisk(target *node) {
	switch s.scenario.kind {
	case oneEmptyDisk, manyEmptyDisks:
		target.disk = disk{}
	case oneDamagedDisk:
		s.damageFrame(target, 0)
		// Without a record of the fsynced end, damage looks like a torn write.
		if f := target.disk[s.index.epoch]; f != nil && s.drawChance(50) {
			f.frames = f.readFrames(f.start, f.getEnd())
			f.synced = f.getEnd()
		}
	default:
		target.disk = target.oldDisk.cloneSynced()
	}
}

// damageFrame damages one fsynced frame of faultyNode, most often a recent one.
func (s *simulation) damageFrame(*node, int) {
	f := s.scenario.faultyNode.disk[s.index.epoch]
	if s.scenario.kind != oneDamagedDisk || f == nil || f.synced == f.start {
		return
	}
	frameCount := f.synced - f.start
	f.frames[frameCount-1-s.random.Uint64N(min(frameCount, drawElement[uint64](s, 1, 10, 1000)))] = damagedFrame
	s.result.DamagedFrames++
}

// hideLastCommits lets the owner commit without target and the store, and then restarts every node. Only
// two disks then know of those commits. One of them may be faulty, and the other returns last.
func (s *simulation) hideLastCommits(target *node, duration int) {
	if s.scenario.kind == oneFaultyReplica || s.drawChance(50) {
		return
	}
	s.blockStore(nil, duration)
	s.blockedUntil[[2]string{ownerName, target.name}] = s.now + duration
	s.saveDiskImage(nil, 0)
	s.scheduleEvent(duration, func() {
		if s.healed {
			return
		}
		for _, n := range s.nodes {
			if n == target || n == s.scenario.faultyNode {
				s.restartNode(n, 1)
			} else {
				s.restartNode(n, maxFaultDuration)
			}
		}
	})
}

func (s *simulation) saveDiskImage(*node, int) {
	s.scenario.faultyNode.oldDisk = s.scenario.faultyNode.disk.cloneSynced()
}

func (s *simulation) pauseNode(target *node, duration int) {
	if target.process != nil {
		target.process.pausedUntil = s.now + duration
	}
}

// partitionNode blocks all, or a random subset, of the directions to and from target.
func (s *simulation) partitionNode(target *node, duration int) {
	percent := drawElement(s, 30, 60, 100)
	for _, other := range s.nodes {
		for _, direction := range [][2]string{{target.name, other.name}, {other.name, target.name}} {
			if other != target && s.drawChance(percent) {
				s.blockedUntil[direction] = s.now + duration
			}
		}
	}
	if s.drawChance(50) {
		target.storeBlockedUntil = s.now + duration + s.drawFaultDuration()
	}
}

// isolateOwner lets the owner reach its replicas again before it reaches the store. Meanwhile
// they may have sealed its epoch, and target forgets that by restarting.
func (s *simulation) isolateOwner(target *node, duration int) {
	if s.scenario.kind == oneFaultyReplica {
		return
	}
	for _, other := range s.nodes[1:] {
		s.blockedUntil[[2]string{ownerName, other.name}] = s.now + duration
		s.blockedUntil[[2]string{other.name, ownerName}] = s.now + duration
	}
	s.findNode(ownerName).storeBlockedUntil = s.now + duration + s.drawFaultDuration()
	s.scheduleEvent(duration, func() {
		if !s.healed && s.drawChance(50) {
			s.restartNode(target, 1)
		}
	})
}

func (s *simulation) blockStore(_ *node, duration int) {
	for _, n := range s.nodes {
		n.storeBlockedUntil = s.now + duration
	}
}

// changeClock makes target's clock run from 10 times too slow to 20 times too fast.
func (s *simulation) changeClock(target *node, duration int) {
	target.tickInterval = drawElement(s, 5, 30, 300, 1000)
	s.scheduleEvent(min(duration, 100*target.tickInterval), func() { target.tickInterval = tickInterval })
}

func (s *simulation) healFaults() {
	s.healed = true
	clear(s.blockedUntil)
	late := s.scenario.lateNode
	for _, n := range s.nodes {
		n.storeBlockedUntil = 0
		if n == s.scenario.lostNode || n == late {
			n.crashProcess()
		} else {
			n.startProcess()
		}
	}
	if late != nil && late != s.scenario.lostNode {
		s.runUntil(s.now+s.random.IntN(maxReturnDelay), func() bool { return false })
		late.startProcess()
	}
}
