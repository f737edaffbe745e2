package replication

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
	"bilberry.dev/bilberry/internal/log/stream"
)

// KnowsLaterEpoch reports whether this node holds, or has seen the seal of, a log that the node of id began after epoch.
func (s *Service) KnowsLaterEpoch(id chain.StreamID, epoch uint64) bool {
	isLater := func(other chain.StreamID, otherEpoch uint64) bool {
		return other.Node == id.Node && cmp.Or(cmp.Compare(other.Number, id.Number), cmp.Compare(otherEpoch, epoch)) > 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for log, r := range s.replicas {
		// An owner creates the copies of its next epoch before it opens that.
		file := r.storage.file.Load()
		isOnlyPrepared := log == protocol.LogID{Stream: id, Epoch: epoch + 1} && file != nil && file.End() == 0
		if isLater(log.Stream, log.Epoch) && !isOnlyPrepared {
			return true
		}
	}
	for other, sealedEpoch := range s.sealedEpochs {
		if isLater(other, sealedEpoch) {
			return true
		}
	}
	return false
}

// SealFromOwnLog seals a recovering epoch that this process has led at the offset end, which covers every acknowledged
// frame. It needs no quorum, since the copies of a log answer as empty once they have heard of a seal, even a lost one.
func (s *Service) SealFromOwnLog(ctx context.Context, id chain.StreamID, epoch, end uint64) error {
	log := protocol.LogID{Stream: id, Epoch: epoch}
	s.ownMutex.Lock()
	own, err := s.loadOwnCopy(log)
	s.ownMutex.Unlock()
	if err != nil {
		return err
	}
	readFrames := func(offset uint64, maxBytes int) ([]byte, error) {
		if own.file == nil {
			return nil, fmt.Errorf("the node's own copy of %s is unreadable", log)
		}
		return own.file.ReadFrames(offset, maxBytes)
	}
	read := func(from, to uint64) nodelog.Entries { return nodelog.ReadEntries(readFrames, from, to) }
	options := stream.SealOptions{Clock: s.options.Clock, TimeRecorder: s.options.TimeRecorder}
	options.ClockEvidence.CheckedTime = math.MaxInt64 // This process has every range of the log.
	return stream.Seal(ctx, s.options.Store, id, epoch, end, read, options)
}

// WithholdOwnLog keeps this node's log of epoch out of recoveries, which would seal its unacknowledged frames too.
func (s *Service) WithholdOwnLog(id chain.StreamID, epoch uint64) {
	s.recordSealed(protocol.LogID{Stream: id, Epoch: epoch})
}
