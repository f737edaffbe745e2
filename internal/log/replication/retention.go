package replication

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
	"bilberry.dev/bilberry/internal/log/stream"
)

// The protocol releases the frames that the stream index covers. A replica keeps them on disk until their pieces
// are compacted, so that the loss of a pack and of the owner's disk together loses nothing.

// openStreamCheckInterval separates the checks of a sealed epoch's pieces while a later epoch stays open.
const openStreamCheckInterval = 3 * time.Minute

// RetainReplicas asks the replicas to keep the released frames from offset on, whose pieces are not compacted.
func (l *Leader) RetainReplicas(offset uint64) { l.retainedOffset.Store(offset) }

// countRetainedBytes returns how many bytes below the offset released the replicas should keep.
func (l *Leader) countRetainedBytes(released uint64) uint64 {
	return released - min(released, l.retainedOffset.Load())
}

// findTrimOffset returns the offset below which the copy needs no file. It requires r.mutex.
func (r *replica) findTrimOffset() uint64 {
	released := r.copy.GetStart()
	if r.isSpaceLow.Load() {
		return released
	}
	return max(min(released, r.retainedOffset), released-min(released, uint64(r.service.options.MaxRetainedBytes)))
}

// isSpaceLow reports whether released frames must make way for the node's own tenants.
func (s *Service) isSpaceLow() bool {
	if s.options.Disk == nil {
		return false
	}
	// Below three times the reserve, the node starts to reduce its own log.
	usage := s.options.Disk.GetUsage()
	return usage.Capacity-usage.Reserved < logfile.MaxFileSize+2*s.options.DiskReserveBytes
}

// guardPieces keeps the copy of a sealed epoch until the pieces of that epoch are compacted, and repairs their objects.
func (r *replica) guardPieces(ctx context.Context) {
	s := r.service
	if s.options.CompactedTxid == nil {
		return
	}
	var guard pieceGuard
	r.workReady.Reset()
	for delay := time.Duration(0); ctx.Err() == nil; delay = r.waitForNextCheck(ctx, delay) {
		index, err := stream.ReadIndex(ctx, s.options.Store, r.log.Stream)
		if err != nil {
			continue
		}
		switch pieces := guard.listPieces(&index, r.log.Epoch); {
		case len(pieces) == 0:
			return
		case delay == 0 && !s.isSpaceLow():
			continue // The claims need the store first, and most of their tenants are compacted at once.
		case guard.isCheckDue(&index):
			if index.State != pack.StateOpen { // A writer drops the compacted pieces itself.
				pieces = stream.DropCompactedPieces(ctx, pieces, s.options.CompactedTxid)
			}
			if len(pieces) == 0 {
				return
			}
			if err := r.repairPieces(ctx, pieces); err != nil {
				if ctx.Err() == nil {
					slog.Warn("checking the packs of a sealed log failed", "log", r.log, "error", err)
				}
				continue
			}
			guard.checkedEpoch, guard.checkTime = index.Epoch, time.Now()
		}
		if s.isSpaceLow() {
			return
		}
	}
}

// waitForNextCheck doubles previousDelay. The fence of a later epoch restarts that, since the owner may have lost its disk.
func (r *replica) waitForNextCheck(ctx context.Context, previousDelay time.Duration) (delay time.Duration) {
	minDelay := 2 * r.service.options.SuspectTimeout
	delay = min(max(2*previousDelay, minDelay), maxRemovalDelay)
	select {
	case <-r.workReady:
		contextutil.Sleep(ctx, minDelay)
		return minDelay
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return delay
}

// pieceGuard is the state of guardPieces.
type pieceGuard struct {
	// lastCommitTime excludes the pieces that later epochs add. It is zero before the first listing.
	lastCommitTime chain.Time
	// checkedEpoch is that of the index at the last successful check.
	checkedEpoch uint64
	checkTime    time.Time
}

func (g *pieceGuard) listPieces(index *pack.Index, epoch uint64) []stream.TenantPiece {
	pieces := stream.ListPieces(index, epoch)
	if g.lastCommitTime == 0 {
		for _, piece := range pieces {
			g.lastCommitTime = max(g.lastCommitTime, piece.LastTime)
		}
	}
	return slices.DeleteFunc(pieces, func(piece stream.TenantPiece) bool { return piece.LastTime > g.lastCommitTime })
}

// isCheckDue limits the reads while one process has the stream open, since that usually has the log too.
func (g *pieceGuard) isCheckDue(index *pack.Index) bool {
	return index.State != pack.StateOpen || index.Epoch != g.checkedEpoch || time.Since(g.checkTime) >= openStreamCheckInterval
}

// listUncompactedPieces returns the pieces that a copy of log may have to supply.
func (s *Service) listUncompactedPieces(ctx context.Context, log protocol.LogID) ([]stream.TenantPiece, error) {
	if s.options.CompactedTxid == nil {
		return nil, nil
	}
	index, err := stream.ReadIndex(ctx, s.options.Store, log.Stream)
	return stream.DropCompactedPieces(ctx, stream.ListPieces(&index, log.Epoch), s.options.CompactedTxid), err
}

// checkPieces returns nil once the store has each uncompacted piece that the copy could supply.
// A working owner repairs the pieces of its open epoch itself.
func (r *replica) checkPieces(ctx context.Context) error {
	if !r.isCompared.Load() && r.service.queryOwner(ctx, r.log).Has(protocol.FlagAlive) {
		return nil
	}
	pieces, err := r.service.listUncompactedPieces(ctx, r.log)
	if stream.IsIndexLost(err) {
		return r.checkCommitsAreCompacted(ctx, err)
	} else if err != nil {
		return err
	}
	return r.repairPieces(ctx, pieces)
}

func (r *replica) repairPieces(ctx context.Context, pieces []stream.TenantPiece) error {
	return stream.RepairPieces(ctx, r.service.options.Store, r.log.Stream, pieces, r.readEntries())
}

func (r *replica) readEntries() nodelog.Entries {
	return readHeldEntries(func(offset uint64) (protocol.Message, error) {
		replies := answerRead(protocol.Message{Log: r.log, Offset: offset}, r.storage.findFile(offset))
		if len(replies) == 0 {
			return protocol.Message{}, fmt.Errorf("the copy of %s is temporarily unreadable at offset %d", r.log, offset)
		}
		return replies[0], nil
	})
}

// readHeldEntries yields the entries of a copy across its gaps, up to the first damaged frame. read returns its KindFrames.
func readHeldEntries(read func(offset uint64) (protocol.Message, error)) nodelog.Entries {
	return func(yield func(nodelog.Entry, error) bool) {
		for offset := uint64(0); ; {
			reply, err := read(offset)
			if err != nil {
				yield(nodelog.Entry{}, err)
				return
			}
			end := offset + uint64(logfile.MeasureValidFrames(reply.Frames, offset))
			for entry, err := range nodelog.ReadEntries(func(uint64, int) ([]byte, error) { return reply.Frames, nil }, offset, end) {
				if !yield(entry, err) || err != nil {
					return
				}
			}
			if end = max(end, reply.Start); end == offset {
				return
			}
			offset = end
		}
	}
}

// readRemoteEntries is readHeldEntries for the copy of source.
func (s *Service) readRemoteEntries(ctx context.Context, log protocol.LogID, source protocol.CopyReport) nodelog.Entries {
	return readHeldEntries(func(offset uint64) (protocol.Message, error) {
		reply, replied := s.requestFrames(ctx, source.Node, log, offset, batchBytes)
		if !replied {
			return reply, fmt.Errorf("node %s did not answer a read of %s at offset %d", source.Node, log, offset)
		}
		return reply, nil
	})
}

// repairPiecesBeforeLoss uses the remaining copies first, because each tenant continues before its first lost piece.
func (s *Service) repairPiecesBeforeLoss(ctx context.Context, log protocol.LogID, copies []protocol.CopyReport) {
	pieces, err := s.listUncompactedPieces(ctx, log)
	for _, source := range copies {
		if len(pieces) > 0 && source.End > 0 {
			err = errors.Join(err, stream.RepairPieces(ctx, s.options.Store, log.Stream, pieces, s.readRemoteEntries(ctx, log, source)))
		}
	}
	if err != nil {
		slog.Warn("the remaining copies of a log do not repair its packs", "log", log, "error", err)
	}
}
