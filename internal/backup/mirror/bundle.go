package mirror

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/mirrorindex"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// targetBundleBytes is the size at which a round starts another bundle.
const targetBundleBytes = 16 << 20

// sourcePiece is a piece of the source's stream.
type sourcePiece struct {
	pack.Piece
	tenant         chain.TenantID
	ownershipEpoch uint64
}

// bundle gathers the inline pieces of many packs for one object. Each run gets a single piece in it.
type bundle struct {
	runs      []*mirrorindex.Run
	contents  map[*mirrorindex.Run][]byte
	tenants   []chain.TenantID
	byteCount int
}

func (s *streamSync) newDataKey() string {
	return layout.MirrorData.FormatKey(s.id.Node, s.id.Number, strings.ToLower(rand.Text()[:16]))
}

func (s *streamSync) hasPiece(piece sourcePiece) bool {
	tenant := s.getTenant(piece.tenant)
	return tenant.HasReached(piece.ownershipEpoch, piece.LastTxid, piece.LastTime) &&
		!slices.Contains(tenant.SkippedTxids, piece.LastTxid)
}

// copyPiece adds piece to the index. It skips a damaged one, whose transactions then arrive with a repair or a manifest.
func (s *streamSync) copyPiece(ctx context.Context, piece sourcePiece, packData []byte) error {
	if slices.Contains(s.index.Purged, piece.tenant) || s.hasPiece(piece) {
		return nil
	}
	var err error
	if piece.Segment == nil {
		err = s.addInlinePiece(ctx, piece, packData)
	} else {
		err = s.copySegmentPiece(ctx, piece)
	}
	if failure.IsDamage(err) {
		s.skipped = fmt.Errorf("txids %d to %d of tenant %s: %w", piece.FirstTxid, piece.LastTxid, piece.tenant, err)
		if tenant := s.getTenant(piece.tenant); !slices.Contains(tenant.SkippedTxids, piece.LastTxid) {
			tenant.SkippedTxids = append(tenant.SkippedTxids, piece.LastTxid)
		}
		return nil
	}
	return err
}

func (s *streamSync) addInlinePiece(ctx context.Context, piece sourcePiece, packData []byte) error {
	if piece.Offset+piece.Length > int64(len(packData)) {
		return failure.NewMissing(piece.Pack.Key(s.id))
	}
	content := packData[piece.Offset:][:piece.Length]
	mirrored, head, err := describeRecords(segment.DecodeInline(piece.tenant, content), piece.FirstTxid, piece.LastTxid)
	if err != nil {
		return failure.NewCorrupt(piece.Pack.Key(s.id), err)
	}
	run := s.getTenant(piece.tenant).AddPiece(piece.ownershipEpoch, mirrored, head)
	if count := len(run.Pieces); s.bundle.contents[run] != nil {
		run.Pieces = run.Pieces[:count-1]
		run.Pieces[count-2].LastTxid, run.Pieces[count-2].LastTime = head.Txid, head.Time
	} else {
		s.bundle.runs, s.bundle.tenants = append(s.bundle.runs, run), append(s.bundle.tenants, piece.tenant)
	}
	s.bundle.contents[run] = append(s.bundle.contents[run], content...)
	if s.bundle.byteCount += len(content); s.bundle.byteCount >= targetBundleBytes {
		return s.uploadBundle(ctx)
	}
	return nil
}

// uploadBundle gives the last piece of each run in the bundle its location.
func (s *streamSync) uploadBundle(ctx context.Context) error {
	if len(s.bundle.runs) == 0 {
		return nil
	}
	key, data := s.newDataKey(), make([]byte, 0, s.bundle.byteCount)
	for _, run := range s.bundle.runs {
		piece, content := &run.Pieces[len(run.Pieces)-1], s.bundle.contents[run]
		piece.Key, piece.Offset, piece.Length = key, int64(len(data)), int64(len(content))
		data = append(data, content...)
	}
	s.bundleTenants[key] = s.bundle.tenants
	s.bundle = bundle{contents: map[*mirrorindex.Run][]byte{}}
	return s.copier.putObject(ctx, key, data, "")
}

// copySegmentPiece uses keys of the stream, because a manifest may later reference and delete the segment's own.
func (s *streamSync) copySegmentPiece(ctx context.Context, piece sourcePiece) error {
	ref := *piece.Segment
	mirrored := mirrorindex.Piece{FirstTxid: ref.FirstTxid, BaseChecksum: ref.Layer.BaseChecksum}
	if !ref.IsLayer() {
		var err error
		if mirrored, _, err = describeRecords(segmentstore.ReadRecords(ctx, s.source, piece.tenant, ref), ref.FirstTxid, ref.FirstTxid); err != nil {
			return err
		}
	}
	ref.Objects = slices.Clone(ref.Objects)
	var objects []*chain.ObjectRef
	for index := range ref.Objects {
		objects = append(objects, &ref.Objects[index])
	}
	err := parallel.ForEach(ctx, objects, objectConcurrency, func(ctx context.Context, object *chain.ObjectRef) error {
		return s.copier.withMemory(ctx, object.Size, func() error {
			data, err := objectstore.GetVerified(ctx, s.source, *object)
			if err != nil {
				return err
			}
			object.Key = s.newDataKey()
			return s.copier.putObject(ctx, object.Key, data, "")
		})
	})
	if run := s.getTenant(piece.tenant).FindLatestRun(piece.ownershipEpoch); err == nil && s.bundle.contents[run] != nil {
		err = s.uploadBundle(ctx)
	}
	if err == nil {
		mirrored.LastTxid, mirrored.LastTime, mirrored.Segment = ref.Last.Txid, ref.Last.Time, &ref
		s.getTenant(piece.tenant).AddPiece(piece.ownershipEpoch, mirrored, ref.Last)
	}
	return err
}

// describeRecords checks that records has the transactions firstTxid to lastTxid, and returns their piece and last position.
func describeRecords(records chain.Records, firstTxid, lastTxid chain.Txid) (piece mirrorindex.Piece, head chain.Position, _ error) {
	checker := segment.NewSequenceChecker(firstTxid)
	var hashDelta uint64
	for record, err := range records {
		if err == nil {
			err = checker.CheckRecord(record)
		}
		if err != nil {
			return piece, head, err
		}
		if record.Txid == firstTxid && record.HasHashes {
			for _, change := range record.Patches {
				hashDelta += change.HashDelta
			}
			piece.BaseChecksum = record.Checksum.Lo - hashDelta + record.TruncatedHash
		}
		if record.Final && record.Txid == lastTxid {
			piece.FirstTxid, piece.LastTxid, piece.LastTime = firstTxid, lastTxid, record.Time
			return piece, record.Position, nil
		}
	}
	return piece, head, errors.New("the piece ends before its last transaction")
}
