package garbage

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/internal/proof"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const (
	// MaxAge is how long an object of a kind with layout.DeleteAged is kept.
	MaxAge = 7 * 24 * time.Hour
	// A sweep continues after a page of which 1/minAgedDivisor has aged, so about that share of garbage remains at most.
	minAgedDivisor = 10
)

// AgeSweeper deletes the aged objects of every kind with layout.DeleteAged. Each node has one, and they need no agreement:
// each starts at a random key, and lists one page of a kind unless that has much to delete.
type AgeSweeper struct {
	Store      objectstore.Store
	FindCutoff clock.CutoffFinder

	// cursors has the key after which the next sweep of a kind starts.
	cursors map[*layout.Kind]string
}

// SweepKinds makes one pass.
func (s *AgeSweeper) SweepKinds(ctx context.Context) error {
	if s.cursors == nil {
		// The keys of attempts are uniform hashes, and the only ones that fill more than a page.
		var start [4]byte
		_, _ = rand.Read(start[:]) // crypto/rand.Read never fails.
		s.cursors = map[*layout.Kind]string{layout.Attempt: layout.Attempt.FormatKey(hex.EncodeToString(start[:]))}
	}
	for _, kind := range layout.Kinds {
		if !kind.AllowsDeletion(layout.DeleteAged) {
			continue
		}
		if err := s.sweepKind(ctx, kind); err != nil {
			return err
		}
	}
	return nil
}

func (s *AgeSweeper) sweepKind(ctx context.Context, kind *layout.Kind) error {
	for mayWrap := s.cursors[kind] != ""; ; {
		aged, next, err := proveAged(ctx, s.Store, kind, s.cursors[kind], s.FindCutoff(MaxAge))
		if err == nil {
			err = deletion.Delete(ctx, s.Store, aged)
		}
		if err != nil {
			return err
		}
		if s.cursors[kind] = next; next == "" && mayWrap {
			mayWrap = false
		} else if next == "" || len(aged.ListKeys()) < batchSize/minAgedDivisor {
			return nil
		}
	}
}

// proveAged covers the objects of kind, among the page after startAfter, that
// the store has written before cutoff. next is the page's last key, or "" if no page follows.
func proveAged(
	ctx context.Context, store objectstore.Store, kind *layout.Kind, startAfter string, cutoff chain.Time,
) (_ deletion.Proof, next string, _ error) {
	var keys []string
	listedCount := 0
	for object, err := range store.List(ctx, kind.FormatKey(), startAfter) {
		if err != nil {
			return deletion.Proof{}, "", err
		}
		if !object.LastModified.IsZero() && chain.TimeOf(object.LastModified) < cutoff {
			keys = append(keys, object.Key)
		}
		if listedCount++; listedCount == batchSize {
			next = object.Key
			break
		}
	}
	return proof.New(layout.DeleteAged, keys...), next, nil
}
