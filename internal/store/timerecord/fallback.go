package timerecord

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// getFallbackKey returns the key of the register that takes the ranges of tenant while GetKey cannot be written.
// The witness cannot take them: a torn upload would destroy their only copy.
func getFallbackKey(tenant chain.TenantID) string { return GetWitnessKey(tenant) }

// readFallback returns a zero value and no ranges for an absent register.
func readFallback(
	ctx context.Context, store objectstore.Store, tenant chain.TenantID, readRegister registerReader,
) (register.Value, []clock.UncertainRange, error) {
	value, err := readRegister(ctx, store, getFallbackKey(tenant))
	if errors.Is(err, objectstore.ErrNotFound) {
		return value, nil, nil
	} else if err != nil {
		return value, nil, err
	}
	ranges, err := decodeRecord(getFallbackKey(tenant), value.Data)
	return value, ranges, err
}

// addToFallback adds ranges to the fallback of tenant. Readers merge them, and the next write of the record copies them.
func addToFallback(ctx context.Context, store objectstore.Store, tenant chain.TenantID, ranges []clock.UncertainRange) error {
	value, stored, err := readFallback(ctx, store, tenant, register.Heal)
	if err == nil && !AreCovered(stored, ranges) {
		_, err = register.Swap(ctx, store, getFallbackKey(tenant), value, encodeRanges(mergeRanges(stored, ranges)))
	}
	return err
}
