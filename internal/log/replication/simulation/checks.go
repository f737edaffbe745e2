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
	ErrWrongFrame       = errors.New("a sealed frame differs from the appended one")
	ErrNoProgress       = errors.New("no progress after the faults ended")
	ErrNeedlessFailover = errors.New("a working leader was fenced")
)

type seal struct {
	end           uint64
	hidesRollback bool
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

func (s *simulation) recordSeal(hidesRollback bool) {
	recorded := seal{end: s.index.shipped, hidesRollback: hidesRollback, leader: s.findLeader()}
	if recorded.leader != nil {
		recorded.staleRound = recorded.leader.machine.StartRound()
	}
	s.seals[s.index.epoch] = recorded
	s.result.Seals++
	if hidesRollback && s.acknowledged[s.index.epoch] > recorded.end {
		s.result.UndetectableRollbacks++
	}
	s.checkAcknowledged(s.index.epoch)
	if s.scenario.kind == oneFaultyReplica && !s.healed {
		s.reportViolation(ErrNeedlessFailover, "epoch %d", s.index.epoch)
	}
}

func (s *simulation) checkAcknowledged(epoch uint64) {
	if recorded, sealed := s.seals[epoch]; sealed && s.acknowledged[epoch] > recorded.end && !recorded.hidesRollback {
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

// isUndetectableRollback defines the one case in which a quorum may miss acknowledged frames: a copy
// lost fsynced frames above the seal, no leader has contacted it since, it is not behind any proof
// in the store or on a reachable copy, and another copy is unreachable at the same time.
func (s *simulation) isUndetectableRollback(epoch protocol.LogRecord, assessment protocol.Assessment) bool {
	return slices.ContainsFunc(assessment.Copies, func(report protocol.CopyReport) bool {
		return report.Condition == protocol.ConditionUnreachable
	}) && slices.ContainsFunc(assessment.Copies, func(report protocol.CopyReport) bool {
		return s.findNode(report.Node).rolledBackFrom[epoch.Log.Epoch] > assessment.End &&
			report.Condition == protocol.ConditionIntact && !report.Verified &&
			report.End >= max(report.ProvenOffset, epoch.Proofs.FindOffset(report.Node))
	})
}

// checkLiveness requires a seal if the owner is lost, and otherwise new
// acknowledgements with as many healthy members as there can be.
func (s *simulation) checkLiveness() {
	// Delayed messages, store requests and pauses of the fault phase end first.
	s.runUntil(s.now+maxFaultDuration, func() bool { return false })
	acknowledgedBytes, liveReplicaCount := s.result.AcknowledgedBytes, len(s.nodes)-1
	if s.scenario.lostNode != nil {
		liveReplicaCount--
	}
	progressed := s.runUntil(s.now+livenessTimeout, func() bool {
		if s.scenario.lostNode == s.findNode(ownerName) {
			return s.index.state == protocol.EpochSealed
		}
		l := s.findLeader()
		if l == nil || s.index.state != protocol.EpochOpen || s.result.AcknowledgedBytes == acknowledgedBytes {
			return false
		}
		_, healthy := l.machine.ListMembers()
		return len(healthy) >= min(s.scenario.replicaCount, liveReplicaCount)
	})
	if !progressed && !s.needsOperator() {
		s.reportViolation(ErrNoProgress, "index %+v", s.index)
	}
}

// needsOperator reports whether the faults exceed what a recovery tolerates: several
// erased disks, or a lost node that held one of only two copies.
func (s *simulation) needsOperator() bool {
	lost := s.scenario.lostNode
	lostOneOfTwo := lost != nil && len(s.index.members) == 1 && (lost.name == ownerName || lost.name == s.index.members[0])
	return s.index.state == protocol.EpochRecovering && (s.scenario.kind == manyEmptyDisks || lostOneOfTwo)
}
