package mirror

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/mirrorindex"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// maxPieceScrubInterval is below the 40 minutes for which pieces are the mirror's only copy of a small tail.
const maxPieceScrubInterval = 15 * time.Minute

// tenantPiece is a mirrored piece with its tenant.
type tenantPiece struct {
	mirrorindex.Piece
	tenant chain.TenantID
}

// checkContent reports whether content has exactly the transactions of the inline piece p.
func (p tenantPiece) checkContent(content []byte) bool {
	described, _, err := describeRecords(segment.DecodeInline(p.tenant, content), p.FirstTxid, p.LastTxid)
	return err == nil && int64(len(content)) == p.Length &&
		described.LastTime == p.LastTime && described.BaseChecksum == p.BaseChecksum
}

// pieceScrub reads the objects of one mirrored stream. It rewrites a damaged one
// under its own key, so it changes no index and can run beside the stream's rounds.
type pieceScrub struct {
	*objectChecker
	id chain.StreamID
	// tenants selects the objects with a piece of one of them, or all objects if it is empty.
	tenants []chain.TenantID
	// original is the source's index. It is empty if the source has lost that.
	original pack.Index

	mutex sync.Mutex
	found []damagedPieces
}

// damagedPieces is a damaged object of a mirrored stream, and the tenants with pieces in it.
type damagedPieces struct {
	ObjectRepair
	tenants []chain.TenantID
}

// followPieceScrubs runs until ctx ends. It starts with a scrub, because no object holds the schedule.
func (m *Mirror) followPieceScrubs(ctx context.Context, status *streamStatus) {
	for {
		scrub := &pieceScrub{objectChecker: &objectChecker{copier: m.copier}, id: status.id}
		delay, err := min(m.options.ScrubInterval, maxPieceScrubInterval), scrub.run(ctx)
		unrepairedCount := m.reportDamagedPieces(scrub)
		if err == nil {
			status.damagedObjectCount.Store(unrepairedCount)
		} else if ctx.Err() == nil {
			slog.Warn("the mirror cannot scrub a stream, and tries again", "stream", status.id.String(), "error", err)
		}
		if err != nil || unrepairedCount > 0 {
			delay = min(delay, maxScrubPollInterval)
		}
		if !contextutil.Sleep(ctx, delay) {
			return
		}
	}
}

func (m *Mirror) reportDamagedPieces(scrub *pieceScrub) (unrepairedCount int64) {
	for _, object := range scrub.found {
		if logger := slog.With("stream", scrub.id.String(), "key", object.Key); object.IsRepaired {
			m.repairedCount.Add(1)
			logger.Warn("the scrub has replaced a damaged object of the mirror")
		} else {
			unrepairedCount++
			logger.Error("the source's packs lack a piece of a damaged object; its commits arrive with their compaction")
		}
	}
	return unrepairedCount
}

func (s *pieceScrub) run(ctx context.Context) error {
	index, err := catalog.ReadMirrorIndex(ctx, s.target, s.id)
	if err != nil || len(index.ListKeys()) == 0 {
		return err
	}
	// This read follows that of the target's index, so it lists each mirrored piece that is not compacted.
	if s.original, err = stream.ReadPublishedIndex(ctx, s.source, s.id); err != nil && !stream.IsIndexLost(err) {
		return fmt.Errorf("source: %w", err)
	}
	piecesByKey := map[string][]tenantPiece{}
	for id, tenant := range index.Tenants {
		for _, run := range tenant.Runs {
			for _, piece := range run.Pieces {
				for _, key := range piece.ListKeys() {
					piecesByKey[key] = append(piecesByKey[key], tenantPiece{piece, id})
				}
			}
		}
	}
	isSelected := func(piece tenantPiece) bool { return len(s.tenants) == 0 || slices.Contains(s.tenants, piece.tenant) }
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(piecesByKey)), func(key string) bool {
		return !slices.ContainsFunc(piecesByKey[key], isSelected)
	})
	s.checkedCount.Add(int64(len(keys)))
	return parallel.ForEach(ctx, keys, scrubConcurrency, func(ctx context.Context, key string) error {
		return s.withMemory(ctx, targetBundleBytes, func() error {
			if pieces := piecesByKey[key]; pieces[0].Segment != nil {
				return s.scrubSegmentObject(ctx, key, pieces[0])
			}
			return s.scrubBundle(ctx, key, piecesByKey[key])
		})
	})
}

func (s *pieceScrub) scrubSegmentObject(ctx context.Context, key string, piece tenantPiece) error {
	ref := piece.Segment.Objects[slices.Index(piece.ListKeys(), key)]
	existing, err := objectstore.GetValidated(ctx, s.target, key, ref.CheckContent)
	if err = objectstore.ClassifyReadError(key, err); !failure.IsDamage(err) {
		return err
	}
	found := damagedPieces{ObjectRepair{Code: failure.CodeOf(err)}, []chain.TenantID{piece.tenant}}
	var data []byte
	for _, original := range s.listOriginalPieces(piece) {
		if original.Segment == nil {
			continue
		}
		for _, object := range original.Segment.Objects {
			if ref.Key = object.Key; object == ref {
				if data, err = objectstore.GetVerified(ctx, s.source, object); err != nil && !failure.IsDamage(err) {
					return fmt.Errorf("source: %w", err)
				}
			}
		}
	}
	found.IsRepaired = len(data) > 0
	return s.replaceObject(ctx, key, data, existing.ETag, found)
}

// scrubBundle replaces the damaged pieces one by one, since the source may have only some of them.
func (s *pieceScrub) scrubBundle(ctx context.Context, key string, pieces []tenantPiece) error {
	isDamaged := func(data []byte, piece tenantPiece) bool {
		end := piece.Offset + piece.Length
		return end > int64(len(data)) || !piece.checkContent(data[piece.Offset:end])
	}
	var data []byte
	existing, err := objectstore.GetValidated(ctx, s.target, key, func(content []byte) error {
		if data = content; slices.ContainsFunc(pieces, func(piece tenantPiece) bool { return isDamaged(data, piece) }) {
			return errors.New("a piece does not have the transactions that the index lists")
		}
		return nil
	})
	if err = objectstore.ClassifyReadError(key, err); !failure.IsDamage(err) {
		return err
	}
	data = slices.Clone(data)
	isChanged, found := false, damagedPieces{ObjectRepair: ObjectRepair{Code: failure.CodeOf(err), IsRepaired: true}}
	for _, piece := range pieces {
		if !isDamaged(data, piece) {
			continue
		}
		if !slices.Contains(found.tenants, piece.tenant) {
			found.tenants = append(found.tenants, piece.tenant)
		}
		content, err := s.readOriginalContent(ctx, piece)
		if err != nil {
			return fmt.Errorf("source: %w", err)
		} else if !piece.checkContent(content) {
			found.IsRepaired = false
			continue
		}
		data = append(data, make([]byte, max(0, piece.Offset+piece.Length-int64(len(data))))...)
		copy(data[piece.Offset:], content)
		isChanged = true
	}
	if !isChanged {
		data = nil
	}
	return s.replaceObject(ctx, key, data, existing.ETag, found)
}

// listOriginalPieces returns the pieces of the source's index with the txids of piece.
func (s *pieceScrub) listOriginalPieces(piece tenantPiece) (originals []pack.Piece) {
	for _, attachment := range listAttachments(s.original.Tenants[piece.tenant]) {
		for _, original := range attachment.Pieces {
			if piece.FirstTxid <= original.FirstTxid && original.LastTxid <= piece.LastTxid {
				originals = append(originals, original)
			}
		}
	}
	return originals
}

// readOriginalContent returns as much of the inline piece as the source's packs have. The caller validates it.
func (s *pieceScrub) readOriginalContent(ctx context.Context, piece tenantPiece) (content []byte, _ error) {
	for _, original := range s.listOriginalPieces(piece) {
		if original.Segment != nil {
			return nil, nil
		}
		_, data, err := stream.ReadPack(ctx, s.source, s.id, original.Pack)
		if err != nil || original.Offset+original.Length > int64(len(data)) {
			return nil, err
		}
		content = append(content, data[original.Offset:][:original.Length]...)
	}
	return content, nil
}

// replaceObject writes data, unless it is empty, to the damaged object at key, and adds that to s.found.
func (s *pieceScrub) replaceObject(ctx context.Context, key string, data []byte, etag string, found damagedPieces) error {
	// A round may have dropped and deleted the object since the start of the scrub.
	index, err := catalog.ReadMirrorIndex(ctx, s.target, s.id)
	if err != nil || !index.ListKeys()[key] {
		return err
	}
	if len(data) > 0 && !s.isDryRun {
		if err := s.putObject(ctx, key, data, etag); err != nil {
			return err
		}
	}
	found.Key = s.target.BucketKey(key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.found = append(s.found, found)
	return nil
}
