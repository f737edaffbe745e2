// Package deletion has the only call that deletes stored objects. Its proofs come from packages garbage and catalog.
package deletion

import (
	"context"
	"iter"

	"bilberry.dev/bilberry/internal/store/internal/proof"
	"bilberry.dev/bilberry/internal/store/layout"
)

// Proof states that a verifier has checked, for some objects, the layout.DeletionRule of their kind.
type Proof = proof.Proof

// Store is the part of objectstore.Store that deletes.
type Store interface {
	Delete(ctx context.Context, keys ...string) error
}

// Delete removes the objects of verified. It is idempotent.
func Delete(ctx context.Context, store Store, verified Proof) error {
	if keys := verified.ListKeys(); len(keys) > 0 {
		return store.Delete(ctx, keys...)
	}
	return nil
}

// DeleteAll is Delete for each of proofs, until the first error.
func DeleteAll(ctx context.Context, store Store, proofs iter.Seq2[Proof, error]) error {
	for verified, err := range proofs {
		if err == nil {
			err = Delete(ctx, store, verified)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// DeleteDisposable removes those of keys that are probes or caches, for which their kind is the proof.
func DeleteDisposable(ctx context.Context, store Store, keys ...string) error {
	return Delete(ctx, store, proof.New(layout.DeleteAnytime, keys...))
}
