package simulation

import (
	"errors"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/log/replication/protocol"
)

// The violations that Run reports.
var (
	ErrLostWrite        = errors.New("an acknowledged frame lies above the seal")
	ErrStaleRead        = errors.New("ownership was confirmed after the seal")
	ErrWrongFrame       = errors.New("a replica wrote a frame that differs from the appended one")
	ErrNoProgress       = errors.New("no progress after the faults ended")
	ErrNeedlessFailover = errors.New("a working leader was fenced")
)

type seal struct {
	end uint64
	// leader was running at the seal, and started staleRound just after it.
	leader     *leader
	staleRound uint64
}

func (s *simulation) reportViolation(violation error, format string, arguments ...any) {
	if s.err == nil {
		s.err = fmt.Errorf("%w: %s", violation, fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) findLeader() *leader {
	if p := s.findNode(ownerName).process; p != nil && p.owner.leader != nil && p.owner.leader.epoch == s.index.epoch {
		return p.owner.leader
	}
	return nil
}

func (s *simulation) recordSeal() {
	recorded := seal{end: s.index.shipped, leader: s.findLeader()}
	if recorded.leader != nil {
		recorded.staleRound = recorded.leader.machine.StartRound()
	}
	s.seals[s.index.epoch] = recorded
	s.result.Seals++
	s.checkAcknowledged(s.index.epoch)
	if s.scenario.kind == oneFaultyReplica && !s.healed {
		s.reportViolation(ErrNeedlessFailover, "epoch %d", s.index.epoch)
	}
}

func (s *simulation) checkAcknowledged(epoch uint64) {
	if recorded, sealed := s.seals[epoch]; sealed && s.acknowledged[epoch] > recorded.end {
		s.reportViolation(ErrLostWrite, "epoch %d is acknowledged up to %d and sealed at %d", epoch, s.acknowledged[epoch], recorded.end)
	}
}

func (s *simulation) checkLeader(l *leader) {
	if durable := l.machine.DurableOffset(); durable > s.acknowledged[l.epoch] {
		s.result.AcknowledgedBytes += int(durable - s.acknowledged[l.epoch])
		s.acknowledged[l.epoch] = durable
		s.checkAcknowledged(l.epoch)
	}
	if round := l.machine.ConfirmedRound(); round > l.confirmedRound {
		l.confirmedRound = round
		s.result.ConfirmedRounds++
		if recorded, sealed := s.seals[l.epoch]; sealed && (recorded.leader != l || round >= recorded.staleRound) {
			s.reportViolation(ErrStaleRead, "epoch %d, round %d", l.epoch, round)
		}
	}
}

func (s *simulation) checkFrames(epoch, start uint64, frames []byte) {
	for index, frame := range frames {
		if offset := start + uint64(index); frame != computeFrame(epoch, offset) {
			s.reportViolation(ErrWrongFrame, "epoch %d, offset %d", epoch, offset)
		}
	}
}

// checkLiveness requires progress with the lost node absent. If a recovery has to wait for that node,
// it requires progress once a new machine with an empty disk has taken the node's name.
func (s *simulation) checkLiveness() {
	// Delayed messages, store requests and pauses of the fault phase end first.
	s.runUntil(s.now+maxFaultDuration, func() bool { return false })
	progressed := s.waitForProgress()
	if lost := s.scenario.lostNode; !progressed && s.needsLostNode() {
		s.result.ReplacedMachines++
		lost.disk, s.scenario.lostNode = disk{}, nil
		lost.startProcess()
		progressed = s.waitForProgress()
	}
	if !progressed && (s.scenario.kind != manyEmptyDisks || s.index.state != protocol.EpochRecovering) {
		s.reportViolation(ErrNoProgress, "index %+v", s.index)
	}
}

// waitForProgress waits for a seal if the owner is lost, and otherwise for
// new acknowledgements with as many healthy members as there can be and no lost one.
func (s *simulation) waitForProgress() bool {
	acknowledgedBytes, liveReplicaCount := s.result.AcknowledgedBytes, len(s.nodes)-1
	if s.scenario.lostNode != nil {
		liveReplicaCount--
	}
	if s.leavingNode != "" && s.findNode(s.leavingNode) != s.scenario.lostNode {
		liveReplicaCount = max(1, liveReplicaCount-1)
	}
	return s.runUntil(s.now+livenessTimeout, func() bool {
		if s.scenario.lostNode == s.findNode(ownerName) {
			return s.index.state == protocol.EpochSealed
		}
		l := s.findLeader()
		if l == nil || s.index.state != protocol.EpochOpen || s.result.AcknowledgedBytes == acknowledgedBytes {
			return false
		}
		_, healthy := l.machine.ListMembers()
		hasLostMember := s.scenario.lostNode != nil && slices.Contains(s.index.members, s.scenario.lostNode.name)
		return len(healthy) >= min(s.scenario.replicaCount, liveReplicaCount) && !hasLostMember
	})
}

// needsLostNode reports whether the lost node shares a write quorum with a copy that was loaded from
// disk and not contacted by the leader since. No node can tell that from a rollback of that copy.
func (s *simulation) needsLostNode() bool {
	lost := s.scenario.lostNode
	if lost == nil || s.index.state == protocol.EpochSealed {
		return false
	}
	if lost.name != ownerName {
		return slices.Contains(s.index.members, lost.name) && s.findLeader() == nil
	}
	return slices.ContainsFunc(s.index.members, func(member string) bool {
		r := s.findNode(member).process.replicas[s.index.epoch]
		return r == nil || !r.copy.ReceiveQuery(protocol.Message{}, false).Has(protocol.FlagVerified)
	})
}
