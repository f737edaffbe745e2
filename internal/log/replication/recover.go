package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

var (
	// ErrNoQuorum reports that too few copies of a log count to seal it without risk of loss.
	ErrNoQuorum = errors.New("no quorum of log copies")
	// ErrOwnerAlive reports that the stream of another node has a working leader.
	ErrOwnerAlive = errors.New("the stream's owner is alive")
)

// Recover fences and seals the current epoch of the stream id. On this node's own stream it
// stops a running leader. Without a quorum it returns the Report and ErrNoQuorum, unless
// acceptLoss is true. It may be called again after any error.
func (s *Service) Recover(ctx context.Context, id chain.StreamID, acceptLoss bool) (Report, error) {
	index, err := stream.ReadIndex(ctx, s.options.Store, id)
	if err != nil {
		return Report{}, err
	}
	if index.State == pack.StateOpen && id.Node != s.options.NodeID {
		if report, err := s.assessIndex(ctx, id, index, nil); err != nil {
			return report, err
		} else if !report.HasQuorum && !acceptLoss {
			// This node may be the partitioned one, so the index stays open.
			return report, s.reportNoQuorum(report)
		}
	}
	return s.recoverEpoch(ctx, protocol.LogID{Stream: id, Epoch: index.Epoch}, acceptLoss)
}

// AssessLoss is the dry run of Recover. It changes neither the index nor a copy.
func (s *Service) AssessLoss(ctx context.Context, id chain.StreamID) (Report, error) {
	index, err := stream.ReadPublishedIndex(ctx, s.options.Store, id)
	if err != nil {
		return Report{}, err
	}
	if classifyEpoch(index, index.Epoch) == protocol.EpochSealed {
		return Report{Stream: id, Epoch: index.Epoch, Sealed: true, HasQuorum: true}, nil
	}
	reader := newTailReader(s, protocol.LogID{Stream: id, Epoch: index.Epoch})
	for {
		report, err := s.assessIndex(ctx, id, index, reader.damage)
		if err == nil && report.HasQuorum {
			err = stream.CheckLogTail(ctx, &index, report.End, reader.bindCopies(ctx, report.Copies))
		}
		if errors.Is(err, stream.ErrInvalidLog) {
			report.HasQuorum, report.InvalidEntry, err = false, err, nil
		}
		if !errors.Is(err, errCopiesDamaged) {
			return report, err
		}
	}
}

func (s *Service) assessIndex(
	ctx context.Context, id chain.StreamID, index pack.Index, damage protocol.DamageOffsets,
) (Report, error) {
	record := protocol.LogRecord{
		Log: protocol.LogID{Stream: id, Epoch: index.Epoch}, Members: index.Replicas,
		ResumeOffset: index.ShippedOffset, Proofs: convertToProofs(index.CopyOffsets),
	}
	query := protocol.Message{Kind: protocol.KindQuery, Log: record.Log}
	states, err := s.callNodes(ctx, record.ListNodes(), query, protocol.SuspectTicks/2)
	if err != nil {
		return Report{}, err
	}
	for node, state := range states {
		states[node] = damage.TruncateState(state)
	}
	record.RemovedNodes = s.findRemovedNodes(ctx, protocol.Assess(record, states))
	report := newReport(record, protocol.Assess(record, states))
	for node, state := range states {
		if state.Has(protocol.FlagAlive) && index.State == pack.StateOpen {
			return report, fmt.Errorf("%s, according to node %s: %w", record.Log, node, ErrOwnerAlive)
		}
	}
	return report, nil
}

// recoverEpoch repeats the recovery for as long as attempts discover damaged copies.
func (s *Service) recoverEpoch(ctx context.Context, log protocol.LogID, acceptLoss bool) (Report, error) {
	reader := newTailReader(s, log)
	for {
		report, err := s.attemptRecovery(ctx, reader, acceptLoss)
		if err == nil {
			for _, copyReport := range report.Copies {
				s.transport.sendMessages(protocol.Message{Kind: protocol.KindSealed, From: s.options.NodeID, To: copyReport.Node, Log: log})
			}
			s.recordSealed(log)
		}
		if !errors.Is(err, errCopiesDamaged) {
			return report, err
		}
	}
}

func (s *Service) attemptRecovery(ctx context.Context, reader *tailReader, acceptLoss bool) (Report, error) {
	log := reader.log
	recovery, err := stream.BeginRecovery(ctx, s.options.Store, log.Stream, log.Epoch)
	if err != nil {
		return Report{}, fmt.Errorf("begin the recovery of %s: %w", log, err)
	}
	if recovery.AlreadySealed {
		return Report{Stream: log.Stream, Epoch: log.Epoch, Sealed: true, HasQuorum: true}, nil
	}
	record := protocol.LogRecord{
		Log: log, Members: recovery.Replicas,
		ResumeOffset: recovery.ResumeOffset, Proofs: convertToProofs(recovery.ProvenOffsets),
	}
	checkAddresses := s.watchAddresses(ctx, record)
	clocks := newClockSurvey(s.options.Clock)
	assessment, err := s.fenceCopies(ctx, record, reader.damage, clocks)
	if record.RemovedNodes = s.findRemovedNodes(ctx, assessment); len(record.RemovedNodes) > 0 {
		assessment, err = s.fenceCopies(ctx, record, reader.damage, clocks)
	}
	if err == nil {
		err = checkAddresses(assessment)
	}
	if err != nil {
		return Report{}, err
	}
	report := newReport(record, assessment)
	if !report.HasQuorum && !acceptLoss {
		if state, _ := s.readEpochState(ctx, log); state == protocol.EpochSealed {
			return s.attemptRecovery(ctx, reader, false) // A concurrent recovery has removed the copies.
		}
		return report, s.reportNoQuorum(report)
	}
	if !report.HasQuorum {
		if err := s.checkSilentNodesStopped(ctx, report); err != nil {
			return report, err
		}
		s.repairPiecesBeforeLoss(ctx, log, report.Copies)
	}
	sealOptions := stream.SealOptions{Clock: s.options.Clock, LacksQuorum: !report.HasQuorum}
	sealOptions.TimeRecorder, sealOptions.ClockEvidence = s.options.TimeRecorder, clocks.getEvidence(record.Members)
	sealOptions.RemovedNodes, sealOptions.Recovery = report.ListNodes(protocol.ConditionRemoved), recovery
	read := reader.bindCopies(ctx, report.Copies)
	err = stream.Seal(ctx, s.options.Store, log.Stream, log.Epoch, report.End, read, sealOptions)
	if errors.Is(err, stream.ErrInvalidLog) {
		if report.HasQuorum, report.InvalidEntry = false, err; !acceptLoss {
			return report, s.reportNoQuorum(report)
		}
		sealOptions.LacksQuorum = true
		err = stream.Seal(ctx, s.options.Store, log.Stream, log.Epoch, report.End, read, sealOptions)
	}
	if err != nil {
		return report, fmt.Errorf("seal %s at offset %d: %w", log, report.End, err)
	}
	report.Sealed = true
	slog.Info("log sealed", "report", report.String())
	return report, nil
}

// watchAddresses returns a function that fails if a replaced process may have answered a fence sent after this call.
// Its copy lacks what the replacement has acknowledged. A replacement that registers after the fences is never validated.
func (s *Service) watchAddresses(ctx context.Context, record protocol.LogRecord) func(protocol.Assessment) error {
	if s.options.WatchAddresses == nil {
		return func(protocol.Assessment) error { return nil }
	}
	checkAddress := s.options.WatchAddresses(ctx, record.ListNodes())
	return func(assessment protocol.Assessment) error {
		isUnverified := func(report protocol.CopyReport) bool {
			return report.Condition != protocol.ConditionIntact || !report.Verified
		}
		if !isUnverified(assessment.Copies[0]) {
			return nil
		}
		// A quorum with an unverified member also relies on the replies that show an empty or short copy.
		needsEveryReply := assessment.HasQuorum && slices.ContainsFunc(assessment.Copies[1:], isUnverified)
		var group errgroup.Group
		for _, report := range assessment.Copies {
			hasReplied := report.Condition != protocol.ConditionUnreachable && report.Condition != protocol.ConditionRemoved
			if report.Condition == protocol.ConditionIntact || needsEveryReply && hasReplied {
				group.Go(func() error { return checkAddress(report.Node) })
			}
		}
		return group.Wait()
	}
}

// findRemovedNodes returns the removed nodes among those whose silence keeps assessment from a quorum.
func (s *Service) findRemovedNodes(ctx context.Context, assessment protocol.Assessment) (nodes []string) {
	if assessment.HasQuorum || s.options.IsRemoved == nil {
		return nil
	}
	for _, report := range assessment.Copies {
		if report.Condition == protocol.ConditionUnreachable && s.options.IsRemoved(ctx, report.Node) {
			nodes = append(nodes, report.Node)
		}
	}
	return nodes
}

// checkSilentNodesStopped refuses a loss while a running node has not fenced its copy, which may hold the commits at stake.
func (s *Service) checkSilentNodesStopped(ctx context.Context, report Report) error {
	for _, node := range report.ListNodes(protocol.ConditionUnreachable) {
		if node == s.options.NodeID || s.options.IsRunning != nil && s.options.IsRunning(ctx, node) {
			return failure.Errorf(failure.Conflict, "node %s is running, but has not reported its copy of the log of node %s in time; "+
				"check its certificate and cluster_secret and repeat the call, or stop that node if its disk has failed", node, report.Stream.Node)
		}
	}
	return nil
}

func (s *Service) reportNoQuorum(report Report) error {
	if s.options.OnNoQuorum != nil {
		s.options.OnNoQuorum(report)
	}
	return fmt.Errorf("%w: %s", ErrNoQuorum, report)
}

func (s *Service) fenceCopies(
	ctx context.Context, record protocol.LogRecord, damage protocol.DamageOffsets, clocks *clockSurvey,
) (protocol.Assessment, error) {
	request, replies := s.registerRequest()
	defer s.replyHandlers.Delete(request)
	ticker := s.newTicker()
	defer ticker.Stop()
	machine := protocol.NewRecovery(record, s.options.NodeID, request)
	sendFences := func(fences []protocol.Message) {
		clocks.recordFences(fences)
		s.transport.sendMessages(fences...)
	}
	sendFences(machine.Tick())
	for {
		if assessment, done := machine.Result(); done {
			return assessment, nil
		}
		select {
		case state := <-replies:
			clocks.addReply(state)
			sendFences(machine.ReceiveState(damage.TruncateState(state)))
		case <-ticker.C:
			sendFences(machine.Tick())
		case <-ctx.Done():
			return protocol.Assessment{}, ctx.Err()
		}
	}
}

func (s *Service) readEpochState(ctx context.Context, log protocol.LogID) (state protocol.EpochState, members []string) {
	index, err := stream.ReadIndex(ctx, s.options.Store, log.Stream)
	if err == nil && index.Epoch < log.Epoch {
		index, err = stream.ReadRepairedIndex(ctx, s.options.Store, log.Stream)
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		return protocol.EpochUnopened, nil
	}
	if err == nil {
		state = classifyEpoch(index, log.Epoch)
	}
	if state == protocol.EpochSealed && index.Epoch == log.Epoch {
		// Copies are removed on this result, so both copies of the index must hold the seal.
		var recovery stream.Recovery
		if recovery, err = stream.BeginRecovery(ctx, s.options.Store, log.Stream, log.Epoch); err == nil && !recovery.AlreadySealed {
			state = protocol.EpochRecovering
		}
	}
	if err != nil {
		slog.Debug("reading a stream index failed", "log", log, "error", err)
		return protocol.EpochUnknown, nil
	}
	if index.Epoch != log.Epoch {
		return state, nil
	}
	return state, index.Replicas
}

func classifyEpoch(index pack.Index, epoch uint64) protocol.EpochState {
	switch {
	case index.Epoch < epoch && index.State != pack.StateAbandoned:
		return protocol.EpochUnopened
	case index.Epoch == epoch && index.State == pack.StateOpen:
		return protocol.EpochOpen
	case index.Epoch == epoch && index.State == pack.StateRecovering:
		return protocol.EpochRecovering
	default:
		return protocol.EpochSealed
	}
}

func convertToProofs(offsets map[string]uint64) protocol.Proofs {
	var proofs protocol.Proofs
	for node, offset := range offsets {
		proofs = append(proofs, protocol.Proof{Node: node, Offset: offset})
	}
	return proofs
}
