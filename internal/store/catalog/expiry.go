package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/internal/proof"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// An expired tenant keeps its tombstone, the witness that undoes a rollback of that, and a final bound, which replaces
// all its ownership markers and other bounds. Every check of those reads the key of the fallback bound too. The final
// bound is created there once, so like a marker it has no earlier version to which the store could roll it back.

// finalBound is a version bound that a tombstone has reached.
type finalBound struct {
	manifest.Version
	IsFinal bool `json:"final"`
}

// ProveRecordsExpired covers the records outside the prefix of a tenant whose manifest has expired and serves no fork.
// It stores the final bound first.
func ProveRecordsExpired(ctx context.Context, store objectstore.Store, current *Verified) (deletion.Proof, error) {
	m, id := current.Manifest, current.Manifest.Tenant
	if err := m.CheckNoUnknownFields(); err != nil || m.GetState() != manifest.Expired || len(m.Pins) > 0 {
		return deletion.Proof{}, err
	}
	formerKey := formatFormerPrefix(m.Name) + id.String()
	keys := slices.Concat(
		[]string{formerKey, formerKey + inferenceSuffix, formatReservedNameKey(m.Name, id), layout.TimeWitness.FormatKey(id)},
		register.CopyKeys(layout.TimeRecord.FormatKey(id)), register.CopyKeys(layout.TimeFallback.FormatKey(id)),
	)
	if entry, isFork := FindForkEntry(m); isFork {
		keys = append(keys, entry.formatKey())
	}
	isFinal, err := storeFinalBound(ctx, store, current)
	if err != nil || !isFinal {
		return proof.New(layout.DeleteWithTenant, keys...), err
	}
	markerKeys, err := listOwnershipMarkerKeys(ctx, store, id, m.Owner.Epoch)
	if keys = append(keys, markerKeys...); err != nil {
		return deletion.Proof{}, err
	}
	for object, err := range store.List(ctx, GetBoundPrefix(id), "") {
		if err != nil {
			return deletion.Proof{}, err
		}
		keys = append(keys, object.Key)
	}
	return proof.New(layout.DeleteWithTenant, append(keys, getLoadBoundKey(id))...), nil
}

// listOwnershipMarkerKeys returns the keys of the markers up to lastEpoch. It names the last ones, which a listing may
// lack, and lists the others, because each `cluster recover` skips a million epochs.
func listOwnershipMarkerKeys(ctx context.Context, store objectstore.Store, id chain.TenantID, lastEpoch uint64) (keys []string, _ error) {
	const firstMarkedEpoch, namedCount = 2, 64
	firstNamedEpoch := max(lastEpoch+1, firstMarkedEpoch+namedCount) - namedCount
	for epoch := firstNamedEpoch; epoch <= lastEpoch; epoch++ {
		keys = append(keys, GetOwnershipMarkerKey(id, epoch))
	}
	if firstNamedEpoch == firstMarkedEpoch {
		return keys, nil
	}
	for object, err := range store.List(ctx, layout.OwnershipMarker.FormatKey(id), "") {
		if err != nil {
			return nil, err
		}
		if object.Key < keys[0] {
			keys = append(keys, object.Key)
		}
	}
	return keys, nil
}

// storeFinalBound returns false if the tenant has a fallback bound. That could be rolled back, and so replaces nothing.
func storeFinalBound(ctx context.Context, store objectstore.Store, tombstone *Verified) (isFinal bool, _ error) {
	key := GetFallbackBoundKey(tombstone.Manifest.Tenant)
	body, _ := json.Marshal(finalBound{Version: tombstone.GetVersion(), IsFinal: true}) // It has only integers and a boolean.
	_, err := store.Put(ctx, key, chain.AppendChecksum(append(boundFormat.EncodeHeader(), body...)), objectstore.PutOptions{IfAbsent: true})
	if err == nil {
		return true, nil
	}
	if !errors.Is(err, objectstore.ErrPreconditionFailed) && !errors.Is(err, objectstore.ErrUnreadable) {
		return false, fmt.Errorf("write %s: %w", key, err)
	}
	var stored finalBound
	_, err = objectstore.GetValidated(ctx, store, key, func(data []byte) error {
		body, err := boundFormat.DecodeEnvelope(data)
		if err != nil {
			return err
		}
		return json.Unmarshal(body, &stored)
	})
	return err == nil && stored.IsFinal, ignoreDamage(objectstore.ClassifyReadError(key, err))
}
