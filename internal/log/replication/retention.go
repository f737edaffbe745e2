package replication

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/log/replication/protocol"
	"bilberry.dev/bilberry/internal/log/stream"
)

// The protocol releases the frames that the stream index covers. A replica keeps them on disk until their pieces
// are compacted, so that the loss of a pack and of the owner's disk together loses nothing.

// RetainReplicas asks the replicas to keep the released frames from offset on, whose pieces are not compacted.
func (l *Leader) RetainReplicas(offset uint64) { l.retainedOffset.Store(offset) }

// findTrimOffset returns the offset below which the copy needs no file. It requires r.mutex.
func (r *replica) findTrimOffset() uint64 {
	released := r.copy.GetStart()
	if r.isSpaceLow.Load() {
		return released
	}
	return max(min(released, r.retainedOffset), released-min(released, uint64(r.service.options.MaxRetainedBytes)))
}

// stopRetaining follows the removal of this node from the log's members. It requires r.mutex.
func (r *replica) stopRetaining() { r.retainedOffset = math.MaxUint64 }

// isSpaceLow reports whether released frames must make way for the node's own tenants.
func (s *Service) isSpaceLow() bool {
	if s.options.Disk == nil {
		return false
	}
	// Below three times the reserve, the node starts to reduce its own log.
	usage := s.options.Disk.GetUsage()
	return usage.Capacity-usage.Reserved < logfile.MaxFileSize+2*s.options.DiskReserveBytes
}

// guardPieces keeps the copy of a sealed epoch until the pieces of that epoch are compacted, and repairs their packs.
func (r *replica) guardPieces(ctx context.Context) {
	s := r.service
	if s.options.CompactedTxid == nil {
		return
	}
	isChecked := false
	for delay := time.Duration(0); contextutil.Sleep(ctx, delay); delay = min(max(2*delay, 2*s.options.SuspectTimeout), maxRemovalDelay) {
		index, err := stream.ReadIndex(ctx, s.options.Store, r.log.Stream)
		switch {
		case err != nil:
			continue
		case delay == 0 && index.HasTailIn(r.log.Epoch) && !s.isSpaceLow():
			continue // The claims need the store first, and most of their tenants are compacted at once.
		case isChecked && index.State != pack.StateAbandoned:
			// An owner that has reopened its stream has the databases, and drops the pieces that it compacts.
			if !index.HasTailIn(r.log.Epoch) {
				return
			}
		default:
			pieces := stream.ListUncompactedPieces(ctx, &index, r.log.Epoch, s.options.CompactedTxid)
			if len(pieces) == 0 {
				return
			}
			if err = r.repairPieces(ctx, pieces); err != nil && ctx.Err() == nil {
				slog.Warn("checking the packs of a sealed log failed", "log", r.log, "error", err)
			}
			isChecked = err == nil
		}
		if isChecked && s.isSpaceLow() {
			return
		}
	}
}

// checkPieces returns nil once the store has each uncompacted piece that the copy, if it is sealed, could supply.
func (r *replica) checkPieces(ctx context.Context) error {
	s := r.service
	if s.options.CompactedTxid == nil || !r.isCompared.Load() {
		return nil
	}
	index, err := stream.ReadIndex(ctx, s.options.Store, r.log.Stream)
	if err != nil {
		return err
	}
	return r.repairPieces(ctx, stream.ListUncompactedPieces(ctx, &index, r.log.Epoch, s.options.CompactedTxid))
}

func (r *replica) repairPieces(ctx context.Context, pieces []stream.TenantPiece) error {
	entries := func(func(nodelog.Entry, error) bool) {}
	if file := r.sealedFile; file != nil {
		entries = nodelog.ReadEntries(file.ReadFrames, file.Start(), file.End())
	}
	return stream.RepairPieces(ctx, r.service.options.Store, r.log.Stream, pieces, entries)
}

// repairPiecesBeforeLoss uses the remaining copies first, because each tenant continues before its first lost piece.
func (s *Service) repairPiecesBeforeLoss(ctx context.Context, log protocol.LogID, copies []protocol.CopyReport) {
	if s.options.CompactedTxid == nil {
		return
	}
	index, err := stream.ReadIndex(ctx, s.options.Store, log.Stream)
	pieces := stream.ListUncompactedPieces(ctx, &index, log.Epoch, s.options.CompactedTxid)
	for _, source := range copies {
		if len(pieces) > 0 && source.Start < source.End {
			read := newTailReader(s, log).bindCopies(ctx, []protocol.CopyReport{source})
			err = errors.Join(err, stream.RepairPieces(ctx, s.options.Store, log.Stream, pieces, read(source.Start, source.End)))
		}
	}
	if err != nil {
		slog.Warn("the remaining copies of a log do not repair its packs", "log", log, "error", err)
	}
}
