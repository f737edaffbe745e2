package replication

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
)

// departureTicks bounds LeaveMemberSets. It allows for the suspicion of a silent owner and the seal of its log.
const departureTicks = 4 * protocol.SuspectTicks

// LeaveMemberSets asks the owners of this node's replica copies to do without them, for the rest of the process.
// It returns once each log has released this node or is sealed, or after four suspect timeouts.
func (s *Service) LeaveMemberSets(ctx context.Context) {
	s.isLeaving.Store(true)
	ctx, cancel := context.WithTimeout(ctx, s.convertTicks(departureTicks))
	defer cancel()
	s.mutex.Lock()
	logs := slices.Collect(maps.Keys(s.replicas))
	s.mutex.Unlock()
	var group sync.WaitGroup
	for _, log := range logs {
		group.Go(func() {
			for !s.isReleasedFrom(ctx, log) {
				if !contextutil.Sleep(ctx, s.convertTicks(1)) {
					slog.Warn("this node is still a log replica, so a recovery of that log may wait for it", "log", log)
					return
				}
			}
		})
	}
	group.Wait()
}

// SealUnreleasedLogs follows LeaveMemberSets. It seals each log that still lists this node, if isStuck
// reports that its owner cannot change that. The owner's tenants then fail over.
func (s *Service) SealUnreleasedLogs(ctx context.Context, isStuck func(ctx context.Context, owner string) bool) {
	for _, r := range s.listReplicas() {
		if s.isReleasedFrom(ctx, r.log) || !isStuck(ctx, r.log.Stream.Node) {
			continue
		}
		slog.Warn("fencing an owner that cannot replace a drained log replica", "log", r.log)
		if _, err := s.recoverEpoch(ctx, r.log, false); err != nil {
			slog.Warn("recovery of that owner's log failed", "log", r.log, "error", err)
		}
	}
}

// isReleasedFrom is false for a member of a silent owner's log, until the copy's watcher has had it sealed.
func (s *Service) isReleasedFrom(ctx context.Context, log protocol.LogID) bool {
	s.mutex.Lock()
	isSealed := s.isSealed(log)
	s.mutex.Unlock()
	if isSealed {
		return true
	}
	if state := s.queryOwner(ctx, log); state.Has(protocol.FlagAlive | protocol.FlagReleased) {
		return state.Has(protocol.FlagReleased)
	}
	state, members := s.readEpochState(ctx, log)
	isMember := slices.Contains(members, s.options.NodeID)
	return state == protocol.EpochSealed || (state != protocol.EpochUnknown && !isMember)
}

// queryOwner returns the KindState of the owner of log, or the zero Message if it does not reply.
func (s *Service) queryOwner(ctx context.Context, log protocol.LogID) protocol.Message {
	owner, query := log.Stream.Node, protocol.Message{Kind: protocol.KindQuery, Log: log}
	states, _ := s.callNodes(ctx, []string{owner}, query, protocol.SuspectTicks/4) // It fails only when ctx ends.
	return states[owner]
}
