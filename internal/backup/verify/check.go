package verify

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

const (
	scrubWindowBytes    = 64 << 20
	maxScrubConcurrency = 64
)

// Findings maps the key of each damaged object to its error.
type Findings map[string]*failure.Error

// AddDamage records err and returns nil if err is damage. Any other error, such
// as a timeout, says nothing about the object and is returned.
func (f Findings) AddDamage(err error) error {
	if !failure.IsDamage(err) {
		return err
	}
	damage := failure.From(err)
	f[damage.Key] = damage
	return nil
}

// GetFirstError returns the damage of the lowest key, or nil.
func (f Findings) GetFirstError() error {
	if len(f) == 0 {
		return nil
	}
	return f[slices.Min(slices.Collect(maps.Keys(f)))]
}

var scrubWindow = parallel.Window[Object]{Capacity: scrubWindowBytes, Weigh: func(object Object) int {
	return max(int(object.Size), scrubWindowBytes/maxScrubConcurrency)
}}

// ScrubObjects reads every byte of objects and records those that differ from their references.
// It also decodes each layer, under throttle, and compares its blocks with its index.
func (f Findings) ScrubObjects(
	ctx context.Context, store objectstore.Store, objects iter.Seq2[Object, error], throttle parallel.Throttle,
) error {
	return f.checkObjects(ctx, objects, scrubWindow, func(ctx context.Context, object Object) error {
		if object.Segment != nil && object.Segment.IsLayer() {
			return segmentstore.CheckLayerObject(ctx, store, *object.Segment, object.ObjectRef, throttle)
		}
		return checkContent(ctx, store, object)
	})
}

func checkContent(ctx context.Context, store objectstore.Store, object Object) error {
	_, err := objectstore.GetVerified(ctx, store, object.ObjectRef)
	return err
}

// CheckSegments reads every byte of refs, and returns the damage of an object that differs from its reference.
func CheckSegments(ctx context.Context, store objectstore.Store, refs ...segment.Ref) error {
	return checkGeneration(ctx, store, manifest.Generation{Segments: refs})
}

// CheckSnapshot is CheckSegments for the snapshot of generation.
func CheckSnapshot(ctx context.Context, store objectstore.Store, generation manifest.Generation) error {
	generation.Segments = nil
	return checkGeneration(ctx, store, generation)
}

func checkGeneration(ctx context.Context, store objectstore.Store, generation manifest.Generation) error {
	findings, objects := Findings{}, ListObjectsOf(ctx, store, generation)
	err := findings.checkObjects(ctx, objects, scrubWindow, func(ctx context.Context, object Object) error {
		return checkContent(ctx, store, object)
	})
	return cmp.Or(err, findings.GetFirstError())
}

func (f Findings) checkObjects(
	ctx context.Context, objects iter.Seq2[Object, error], window parallel.Window[Object],
	check func(context.Context, Object) error,
) error {
	type outcome struct{ err error }
	outcomes := parallel.Map(ctx, objects, window, func(ctx context.Context, object Object) (outcome, error) {
		return outcome{err: check(ctx, object)}, nil
	})
	for checked, err := range outcomes {
		if err := errors.Join(err, f.AddDamage(checked.err)); err != nil {
			return err
		}
	}
	return nil
}

// ScrubPieces reads the transactions above after from pieces and records the damaged objects.
func (f Findings) ScrubPieces(ctx context.Context, reader *restore.Reader, pieces []stream.Piece, after chain.Txid) error {
	for len(pieces) > 0 && after < pieces[len(pieces)-1].LastTxid {
		last, readErr := ReadToEnd(reader.ReadSurvivingRecords(ctx, after, pieces[len(pieces)-1].LastTxid))
		if err := f.AddDamage(readErr); err != nil || readErr == nil {
			return err
		}
		key := failure.From(readErr).Key
		index := slices.IndexFunc(pieces, func(piece stream.Piece) bool {
			return piece.LastTxid > last.Txid && IsKeyOfPiece(piece, key)
		})
		if index < 0 {
			return nil
		}
		after, pieces = pieces[index].LastTxid, pieces[index+1:]
	}
	return nil
}

// IsKeyOfPiece reports whether the object at key holds any part of piece.
func IsKeyOfPiece(piece stream.Piece, key string) bool {
	if piece.Segment == nil {
		return piece.Key == key
	}
	return slices.ContainsFunc(piece.Segment.Objects, func(object chain.ObjectRef) bool { return object.Key == key })
}

// ReadToEnd returns the position of the last whole transaction before the end or the error of records.
func ReadToEnd(records chain.Records) (last chain.Position, err error) {
	for record, err := range records {
		if err != nil {
			return last, err
		}
		if record.Final {
			last = record.Position
		}
	}
	return last, nil
}
