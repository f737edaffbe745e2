package timerecord

import (
	"context"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// GetWitnessKey returns the key of a third copy of the record of tenant, which is written after the register.
// Most tenants have no record, so without it a lost or rolled-back register would state that every time is certain.
func GetWitnessKey(tenant chain.TenantID) string { return layout.TimeWitness.FormatKey(tenant) }

// witness is what a read found at GetWitnessKey. It is zero for an absent object.
type witness struct {
	ranges []clock.UncertainRange
	etag   string
	// damage is set if the object exists but is invalid or unreadable.
	damage error
}

func readWitness(ctx context.Context, store objectstore.Store, tenant chain.TenantID) (witness, error) {
	var ranges []clock.UncertainRange
	key := GetWitnessKey(tenant)
	object, err := objectstore.GetValidated(ctx, store, key, func(data []byte) (err error) {
		ranges, err = DecodeRanges(data)
		return err
	})
	switch {
	case err == nil:
		return witness{ranges: ranges, etag: object.ETag}, nil
	case failure.CodeOf(err) == failure.ObjectMissing:
		return witness{}, nil
	case errors.Is(err, objectstore.ErrUnreadable):
		etag, etagErr := objectstore.ReadETag(ctx, store, key)
		return witness{etag: etag, damage: failure.NewCorrupt(key, err)}, etagErr
	case failure.IsDamage(err):
		return witness{etag: object.ETag, damage: err}, nil
	}
	return witness{}, fmt.Errorf("read %s: %w", key, err)
}
