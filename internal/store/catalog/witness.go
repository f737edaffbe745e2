package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// An old version of both copies of a manifest is valid, and would give a tenant a second owner or undo an acknowledged
// change. The witness is a third copy, outside the tenant's prefix, that is written after a change is committed.
// The rule: no node acts on a manifest before its witness has it, and no reader trusts one that its witness supersedes.
// A witness that is missing, damaged or outdated proves nothing, and the next write or heal replaces it.

const (
	// maxWitnessAttempts allows for torn uploads and for other nodes that heal the same manifest.
	maxWitnessAttempts = 16
	witnessHedgeDelay  = 250 * time.Millisecond
)

// WitnessKey returns the key of the witness of the manifest of id. It sorts before the tenant's
// objects, so a copy of a live bucket in key order has everything that the copied witness references.
func WitnessKey(id chain.TenantID) string { return layout.ManifestWitness.FormatKey(id) }

// witness is what a node saw at WitnessKey. It is zero for an absent object.
type witness struct {
	// content is nil unless the object is valid.
	content *Stored
	etag    string
}

// witnessState relates a witness to the manifest that it was read or written with.
type witnessState struct {
	etag string
	// ownershipEpoch is one that the witness has reached, so its marker has been stored.
	ownershipEpoch uint64
	// settingsBoundKey, if not empty, is that of settings that the witness has had. Earlier ones have their bounds.
	settingsBoundKey string
	// lacksLoadBound is set if no bound may cover the manifest yet, although it has a new pin or has just become witnessed.
	lacksLoadBound bool
	// later is the witness if that supersedes the manifest, and isCurrent is set if it equals the manifest.
	later     *Stored
	isCurrent bool
}

func readWitness(ctx context.Context, store objectstore.Store, id chain.TenantID) (witness, error) {
	var content *Stored
	object, err := objectstore.GetValidated(ctx, store, WitnessKey(id), func(data []byte) (err error) {
		content, err = DecodeManifestCopy(id, data)
		return err
	})
	switch {
	case err == nil:
		return witness{content: content, etag: object.ETag}, nil
	case errors.Is(err, objectstore.ErrUnreadable):
		etag, err := objectstore.ReadETag(ctx, store, WitnessKey(id))
		return witness{etag: etag}, err
	case failure.IsDamage(err):
		return witness{etag: object.ETag}, nil
	}
	return witness{}, fmt.Errorf("read %s: %w", WitnessKey(id), err)
}

// IsWitnessOf reports whether the stored witness equals known, so that no later change of that manifest was acknowledged.
func IsWitnessOf(ctx context.Context, store objectstore.Store, known *Verified) (bool, error) {
	stored, err := readWitness(ctx, store, known.Manifest.Tenant)
	return err == nil && stored.compareWith(known.GetStored()).isCurrent, err
}

// compareWith takes a fence for a lost manifest, and not for a rolled-back one.
func (w witness) compareWith(current *Stored) witnessState {
	state := witnessState{etag: w.etag}
	switch {
	case w.content == nil || current.Manifest.GetState() == manifest.Fence:
	case w.content.Supersedes(current):
		state.later = w.content
	default:
		state.isCurrent, state.ownershipEpoch = !current.Supersedes(w.content), w.content.Manifest.Owner.Epoch
		if !state.isCurrent {
			state.settingsBoundKey = getSettingsBoundKey(w.content.Manifest)
			state.lacksLoadBound = needsLoadBound(w.content.Manifest, current.Manifest)
		}
	}
	return state
}

// GetWitnessETag returns that of the witness which was read or written with v. It is empty if there was none.
func (v *Stored) GetWitnessETag() string { return v.witness.etag }

// LacksWitness reports whether ReadVerified would write the witness of v. No rollback precedes the first revision.
func (v *Stored) LacksWitness() bool {
	return v.Manifest.IsWitnessed && v.Revision > 1 && !v.witness.isCurrent
}

// Supersedes reports whether the committed manifest v follows other, or is its rival for one revision.
func (v *Stored) Supersedes(other *Stored) bool {
	order := v.GetVersion().Compare(other.GetVersion())
	return order > 0 || (order == 0 && !bytes.Equal(v.Data, other.Data))
}

// CheckNotBefore returns damage if the manifest has reached known, which is later than v.
func (v *Stored) CheckNotBefore(known manifest.Version) error {
	if v.GetVersion().Compare(known) >= 0 {
		return nil
	}
	return failure.NewCorrupt(register.CopyKeys(ManifestKey(v.Manifest.Tenant))[0],
		fmt.Errorf("the store has rolled it back to %s, expected at least %s", v.GetVersion(), known))
}

// readWithWitness returns the result of read, with the witness that it has read beside it.
func readWithWitness(
	ctx context.Context, store objectstore.Store, id chain.TenantID, read func() (register.Value, error),
) (*Stored, error) {
	waitForWitness := parallel.Start(func() (witness, error) { return readWitness(ctx, store, id) })
	value, err := read()
	current, err := decodeManifest(id, value, err)
	if err != nil {
		return nil, err
	}
	stored, err := waitForWitness()
	if err == nil && stored.compareWith(current).later != nil {
		// A change and its witness may both have followed the first read.
		value, err = read()
		current, err = decodeManifest(id, value, err)
	}
	if err != nil {
		return nil, err
	}
	current.witness = stored.compareWith(current)
	return current, nil
}

// selectLatest returns v, or its witness if the store has rolled both copies back.
func (v *Stored) selectLatest() *Stored {
	if v.witness.later == nil {
		return v
	}
	latest := *v.witness.later
	latest.Degraded = register.CopyKeys(ManifestKey(v.Manifest.Tenant))
	return &latest
}

type healFunc func(context.Context, objectstore.Store, string) (register.Value, error)

// healWithWitness makes both copies and the witness hold the latest manifest among them.
func healWithWitness(ctx context.Context, store objectstore.Store, id chain.TenantID, heal healFunc) (*Stored, error) {
	for range maxWitnessAttempts {
		current, err := readWithWitness(ctx, store, id, func() (register.Value, error) { return heal(ctx, store, ManifestKey(id)) })
		if err != nil {
			return nil, err
		}
		if current.witness.later != nil {
			current, err = undoRollback(ctx, store, current)
		} else {
			current, err = storeWitness(ctx, store, current)
		}
		if !errors.Is(err, register.ErrConflict) {
			return current, err
		}
	}
	return nil, failure.Errorf(failure.Unavailable, "the manifest of tenant %s changed during each of %d reads", id, maxWitnessAttempts)
}

func undoRollback(ctx context.Context, store objectstore.Store, stored *Stored) (*Stored, error) {
	id, latest := stored.Manifest.Tenant, stored.witness.later
	slog.Error("the store has rolled back both copies of a manifest, which are rewritten from its witness",
		"tenant", latest.Manifest.Name, "tenant_id", id, "stored", stored.GetVersion(), "witness", latest.GetVersion())
	value, err := register.Reinstate(ctx, store, ManifestKey(id), stored.Value, latest.Value)
	if err != nil {
		return nil, fmt.Errorf("rewrite manifest of tenant %s from %s: %w", id, WitnessKey(id), err)
	}
	state := witnessState{etag: stored.witness.etag, isCurrent: value.Revision == latest.Revision}
	return storeWitness(ctx, store, &Stored{Manifest: latest.Manifest, Value: value, witness: state})
}

// witnessChange follows the commit of next, as value, in place of previous.
func witnessChange(
	ctx context.Context, store objectstore.Store, previous *Stored, next *manifest.Manifest, value register.Value,
) (*Verified, error) {
	state := witnessState{etag: previous.witness.etag, ownershipEpoch: previous.witness.ownershipEpoch}
	if previous.Manifest != nil {
		state.settingsBoundKey = getSettingsBoundKey(previous.Manifest)
		state.lacksLoadBound = needsLoadBound(previous.Manifest, next)
	}
	return markVerified(storeWitness(ctx, store, &Stored{Manifest: next, Value: value, witness: state}))
}

// storeWitness returns committed, whose witness field it updates, once the witness has it.
// It returns register.ErrConflict if the witness has a later manifest.
func storeWitness(ctx context.Context, store objectstore.Store, committed *Stored) (*Stored, error) {
	id := committed.Manifest.Tenant
	for range maxWitnessAttempts {
		known := committed.witness
		if known.later != nil {
			return nil, fmt.Errorf("%w: %s has %s, expected at most %s",
				register.ErrConflict, WitnessKey(id), known.later.GetVersion(), committed.GetVersion())
		}
		if !committed.LacksWitness() {
			return committed, nil
		}
		if err := storeOwnershipMarker(ctx, store, committed); err != nil {
			return nil, err
		}
		if err := storeChangeBounds(ctx, store, committed); err != nil {
			return nil, err
		}
		// The condition keeps a delayed request from replacing a later witness.
		options := objectstore.PutOptions{IfAbsent: known.etag == "", IfMatch: known.etag, HedgeAfter: witnessHedgeDelay}
		etag, err := store.Put(ctx, WitnessKey(id), committed.EncodeCopy(), options)
		if err == nil {
			committed.witness = witnessState{etag: etag, ownershipEpoch: committed.Manifest.Owner.Epoch, isCurrent: true}
			return committed, nil
		}
		if !errors.Is(err, objectstore.ErrPreconditionFailed) && !errors.Is(err, objectstore.ErrUnreadable) {
			return nil, fmt.Errorf("write %s: %w", WitnessKey(id), err)
		}
		stored, err := readWitness(ctx, store, id)
		if err != nil {
			return nil, err
		}
		committed.witness = stored.compareWith(committed)
	}
	return nil, failure.Errorf(failure.Unavailable, "%d writes of %s were torn or preempted", maxWitnessAttempts, WitnessKey(id))
}
