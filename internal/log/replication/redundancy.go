package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
	"bilberry.dev/bilberry/internal/log/stream"
)

// A disk may be erased only if the store has every commit in its log copies.

// maxReportedPaths bounds the directories that an error names.
const maxReportedPaths = 10

// CheckDiskIsRedundant follows LeaveMemberSets. It waits until the store has the frames of each replica copy,
// and returns failure.Conflict with the directory of a copy that is quarantined, or still needed by its log.
// mustRelease reports whether the log of owner must not depend on this node for its further commits.
func (s *Service) CheckDiskIsRedundant(ctx context.Context, mustRelease func(ctx context.Context, owner string) (bool, error)) error {
	// An owner whose other member is silent for a moment lets LeaveMemberSets return, and replaces this node afterwards.
	deadline := time.Now().Add(s.convertTicks(departureTicks))
	for _, r := range s.listReplicas() {
		for conflict := r.checkIsReleased(ctx); conflict != nil; conflict = r.checkIsReleased(ctx) {
			isRequired, err := mustRelease(ctx, r.log.Stream.Node)
			if !isRequired && err == nil {
				break
			}
			if err != nil || time.Now().After(deadline) || !contextutil.Sleep(ctx, s.convertTicks(resendTicks)) {
				return cmp.Or(err, conflict)
			}
		}
		if err := r.waitUntilPublished(ctx); err != nil {
			return err
		}
		if err := r.checkPieces(ctx); err != nil {
			return r.newConflict(err)
		}
	}
	paths, err := s.ListQuarantinedLogs()
	if err != nil || len(paths) == 0 {
		return err
	}
	return failure.Errorf(failure.Conflict,
		"node %s serves no tenant, but %d of its quarantined logs hold commits that no backup has; "+
			"move them off its disk or delete them, and drain it again: %q",
		s.options.NodeID, len(paths), paths[:min(len(paths), maxReportedPaths)])
}

// FreezeCopies makes the replica copies accept no more frames, and waits until the store has those that they hold.
// A drained node calls it before it stops, because a log that has lost its other members takes that node back.
func (s *Service) FreezeCopies(ctx context.Context) error {
	s.isFrozen.Store(true)
	ctx, cancel := context.WithTimeout(ctx, s.convertTicks(departureTicks))
	defer cancel()
	for _, r := range s.listReplicas() {
		if err := r.waitUntilPublished(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) listReplicas() []*replica {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.replicas))
}

// checkIsReleased fails for a member of a log whose owner works, and so may add commits.
func (r *replica) checkIsReleased(ctx context.Context) error {
	if r.isCompared.Load() || !r.service.queryOwner(ctx, r.log).Has(protocol.FlagAlive) {
		return nil
	}
	switch state, members := r.service.readEpochState(ctx, r.log); {
	case state == protocol.EpochSealed:
		return nil
	case state == protocol.EpochUnknown:
		return r.newConflict(errors.New("the index of that stream cannot be read"))
	case slices.Contains(members, r.service.options.NodeID):
		return r.newConflict(errors.New("no other node has replaced it, so that log's commits need it; " +
			"start or add a node and drain again, or erase the disk only after a stop with exit code 0"))
	}
	return nil
}

// waitUntilPublished waits for the frames that the copy has now, for as long as the log's owner works.
func (r *replica) waitUntilPublished(ctx context.Context) error {
	s := r.service
	r.mutex.Lock()
	end := r.copy.GetEnd()
	r.mutex.Unlock()
	for deadline := time.Now().Add(s.convertTicks(departureTicks)); ; {
		err := r.checkIsPublished(ctx, end)
		if err == nil {
			return nil
		}
		if s.queryOwner(ctx, r.log).Has(protocol.FlagAlive) {
			deadline = time.Now().Add(s.convertTicks(departureTicks))
		}
		if time.Now().After(deadline) || !contextutil.Sleep(ctx, s.convertTicks(resendTicks)) {
			return r.newConflict(err)
		}
	}
}

// checkIsPublished returns nil if the store or the quarantine has every commit below the offset end.
func (r *replica) checkIsPublished(ctx context.Context, end uint64) error {
	if end == 0 || r.isCompared.Load() {
		return nil
	}
	s := r.service
	index, err := stream.ReadPublishedIndex(ctx, s.options.Store, r.log.Stream)
	switch {
	case stream.IsIndexLost(err) && !s.queryOwner(ctx, r.log).Has(protocol.FlagAlive): // A working owner rewrites it.
		return r.checkCommitsAreCompacted(ctx, err)
	case err != nil:
		return err
	case classifyEpoch(index, r.log.Epoch) == protocol.EpochSealed:
		if state, _ := s.readEpochState(ctx, r.log); state == protocol.EpochSealed {
			s.recordSealed(r.log)
		}
		return errors.New("the copy has not been compared with the seal")
	case index.Epoch != r.log.Epoch || index.ShippedOffset < end:
		return fmt.Errorf("the store lacks frames below offset %d; start the nodes that are down", end)
	}
	return nil
}

// checkCommitsAreCompacted compares the copy with its tenants' backups, because indexErr reports a lost stream index.
// Nothing rebuilds that of a stream without tenants.
func (r *replica) checkCommitsAreCompacted(ctx context.Context, indexErr error) error {
	lastCommits := map[chain.TenantID]chain.Position{}
	for entry, err := range r.readEntries() {
		if err != nil {
			return err
		}
		if entry.Kind == nodelog.KindRecord && entry.Record.Final {
			lastCommits[entry.Tenant] = entry.Record.Position
		}
	}
	for _, tenant := range pack.SortTenants(lastCommits) {
		checkIsCompacted := r.service.options.CheckIsCompacted
		if checkIsCompacted == nil {
			return indexErr
		}
		if err := checkIsCompacted(ctx, tenant, lastCommits[tenant]); err != nil {
			return fmt.Errorf("%w, and %w; if that lasts and `bilberry node accept-loss %s --dry-run` finds no loss, "+
				"stop this node and move the directory off its disk", indexErr, err, r.log.Stream.Node)
		}
	}
	return nil
}

func (r *replica) newConflict(cause error) error {
	return failure.Errorf(failure.Conflict,
		"the disk of node %s must not be erased, because its replica of %s in %s may hold commits that no backup has: %s",
		r.service.options.NodeID, r.log, r.storage.directory, cause.Error())
}
