package catalog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// A version bound is a version that a manifest has reached. The key of a settings bound derives from the
// settings that a change has replaced, so every manifest before that change leads to it without a listing. An earlier
// release writes none, so the load bound has the version at the last load. A new pin raises that too.
// The fallback bound replaces one that cannot be written. A missing or damaged bound proves nothing.

// boundStallTimeout is how long the bounds of a change may fail before the fallback bound is written.
const boundStallTimeout = 2 * time.Second

var boundFormat = chain.Format{Name: "version bound", Magic: "BBVB", Version: 1}

// GetBoundPrefix returns the prefix of the version bounds of id. It sorts before the
// tenant's objects, so a copy of a live bucket in key order has no bound that is later than its manifest.
func GetBoundPrefix(id chain.TenantID) string { return layout.VersionBound.FormatKey(id) }

func getLoadBoundKey(id chain.TenantID) string { return GetBoundPrefix(id) + "loaded" }

// GetFallbackBoundKey returns the key of the fallback bound of id. It has the prefix of the witness, which a claim needs anyway.
func GetFallbackBoundKey(id chain.TenantID) string { return layout.FallbackBound.FormatKey(id) }

// DescribeBounds names the keys of all version bounds of id, for an operator who accepts a rollback.
func DescribeBounds(id chain.TenantID) string {
	return fmt.Sprintf("the objects in %s and any %s", GetBoundPrefix(id), GetFallbackBoundKey(id))
}

// getSettingsBoundKey returns the key of the version that has replaced the revocations, retention, limits or deletion of m.
func getSettingsBoundKey(m *manifest.Manifest) string {
	var explicitRetention int64
	if m.Retention.IsExplicit {
		explicitRetention = int64(m.Retention.Period)
	}
	tokens, _ := json.Marshal(m.Tokens) // It has only integers and strings.
	settings := fmt.Appendf(nil, "%d %d %d %s", m.DeletedAt, m.ExpiresAt, explicitRetention, tokens)
	if m.Limits != (manifest.Limits{}) {
		limits, _ := json.Marshal(m.Limits)
		settings = append(settings, limits...)
	}
	digest := sha256.Sum256(settings)
	return fmt.Sprintf("%s%x", GetBoundPrefix(m.Tenant), digest[:16])
}

// DecodeVersionBound parses a stored version bound.
func DecodeVersionBound(data []byte) (version manifest.Version, err error) {
	body, err := boundFormat.DecodeEnvelope(data)
	if err == nil {
		err = json.Unmarshal(body, &version)
	}
	return version, err
}

// readBound returns the zero version for a missing, damaged or unreadable object.
func readBound(ctx context.Context, store objectstore.Store, key string) (version manifest.Version, etag string, _ error) {
	object, err := objectstore.GetValidated(ctx, store, key, func(data []byte) (err error) {
		version, err = DecodeVersionBound(data)
		return err
	})
	if errors.Is(err, objectstore.ErrUnreadable) {
		object.ETag, err = objectstore.ReadETag(ctx, store, key)
	}
	if ignoreDamage(err) != nil {
		return version, "", fmt.Errorf("read %s: %w", key, err)
	}
	return version, object.ETag, nil
}

// raiseBound returns once the bound at key is at least committed.
func raiseBound(ctx context.Context, store objectstore.Store, key string, committed manifest.Version) error {
	body, _ := json.Marshal(committed) // Every field is an integer.
	data := chain.AppendChecksum(append(boundFormat.EncodeHeader(), body...))
	for range maxWitnessAttempts {
		stored, etag, err := readBound(ctx, store, key)
		if err != nil || stored.Compare(committed) >= 0 {
			return err
		}
		_, err = store.Put(ctx, key, data, objectstore.PutOptions{IfAbsent: etag == "", IfMatch: etag, HedgeAfter: witnessHedgeDelay})
		if err == nil {
			return nil
		}
		if !errors.Is(err, objectstore.ErrPreconditionFailed) && !errors.Is(err, objectstore.ErrUnreadable) {
			return fmt.Errorf("write %s: %w", key, err)
		}
	}
	return failure.Errorf(failure.Unavailable, "%d writes of %s were torn or preempted", maxWitnessAttempts, key)
}

// storeChangeBounds precedes the write of the witness of committed. No node can load or claim
// the tenant before that, so an unwritable bound is replaced by the fallback bound.
func storeChangeBounds(ctx context.Context, store objectstore.Store, committed *Stored) error {
	boundCtx, cancel := progress.WithStallTimeout(ctx, boundStallTimeout)
	defer cancel()
	err := storeSettingsBound(boundCtx, store, committed)
	if err == nil {
		err = storeMissingLoadBound(boundCtx, store, committed)
	}
	if err == nil || ctx.Err() != nil {
		return err
	}
	return raiseBound(ctx, store, GetFallbackBoundKey(committed.Manifest.Tenant), committed.GetVersion())
}

func storeSettingsBound(ctx context.Context, store objectstore.Store, committed *Stored) error {
	key := committed.witness.settingsBoundKey
	if key == "" || committed.Manifest.IsTombstone() || key == getSettingsBoundKey(committed.Manifest) {
		return nil
	}
	return raiseBound(ctx, store, key, committed.GetVersion())
}

// needsLoadBound reports whether next has a pin that previous lacks, or follows a release that stored no bounds.
func needsLoadBound(previous, next *manifest.Manifest) bool {
	if !previous.IsWitnessed {
		return true
	}
	type holder struct {
		fork chain.TenantID
		mark manifest.Mark
	}
	txids := make(map[holder]chain.Txid, len(previous.Pins))
	for _, pin := range previous.Pins {
		txids[holder{pin.Fork, pin.Mark}] = pin.Txid
	}
	return slices.ContainsFunc(next.Pins, func(pin manifest.Pin) bool {
		txid, found := txids[holder{pin.Fork, pin.Mark}]
		return !found || txid != pin.Txid
	})
}

func storeMissingLoadBound(ctx context.Context, store objectstore.Store, committed *Stored) error {
	if !committed.witness.lacksLoadBound {
		return nil
	}
	return StoreLoadBound(ctx, store, committed)
}

// StoreLoadBound records the version of committed, which must be witnessed: an earlier release may restart revisions.
func StoreLoadBound(ctx context.Context, store objectstore.Store, committed *Stored) error {
	return raiseBound(ctx, store, getLoadBoundKey(committed.Manifest.Tenant), committed.GetVersion())
}

// checkVersionBounds returns damage if a bound shows that the store has rolled current back together with its witness.
func checkVersionBounds(ctx context.Context, store objectstore.Store, current *Stored) error {
	id, version := current.Manifest.Tenant, current.GetVersion()
	return checkWithLoadBound(ctx, store, id, version, func() error {
		return checkBound(ctx, store, id, getSettingsBoundKey(current.Manifest), version)
	})
}

// CheckDeletionIsLatest is checkVersionBounds for a deleted tenant, whose undeletion the store may have rolled back.
// It sends no request for a live or expired one.
func CheckDeletionIsLatest(ctx context.Context, store objectstore.Store, current *Stored) error {
	if current.Manifest.GetState() != manifest.Deleted {
		return nil
	}
	return checkVersionBounds(ctx, store, current)
}

// checkWithLoadBound runs check, and meanwhile compares version with the load and fallback bounds of id.
func checkWithLoadBound(ctx context.Context, store objectstore.Store, id chain.TenantID, version manifest.Version, check func() error) error {
	startCheck := func(key string) func() (struct{}, error) {
		return parallel.Start(func() (struct{}, error) { return struct{}{}, checkBound(ctx, store, id, key, version) })
	}
	waitForLoadBound, waitForFallbackBound := startCheck(getLoadBoundKey(id)), startCheck(GetFallbackBoundKey(id))
	err := check()
	_, loadErr := waitForLoadBound()
	_, fallbackErr := waitForFallbackBound()
	return cmp.Or(err, loadErr, fallbackErr)
}

// checkBound returns damage if the bound at key exceeds both version and that of the stored manifest of id.
func checkBound(ctx context.Context, store objectstore.Store, id chain.TenantID, key string, version manifest.Version) error {
	bound, _, err := readBound(ctx, store, key)
	if err != nil || bound.Compare(version) <= 0 {
		return err
	}
	stored, err := ReadManifest(ctx, store, id) // The change may have followed the read of version.
	if err != nil {
		return err
	}
	if err := stored.CheckNotBefore(bound); err != nil {
		return fmt.Errorf("%w, as %s shows; put the newest version of both copies back, "+
			"or accept this one: delete %s", err, key, DescribeBounds(id))
	}
	return nil
}
