// Package timerecord stores which of a tenant's commit times are uncertain.
// Only a tenant that committed during a clock fault has a record.
package timerecord

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// maxRangeCount bounds the size of a record. Beyond it the oldest ranges are merged.
const maxRangeCount = 1024

var recordFormat = chain.Format{Name: "time record", Magic: "BBTR", Version: 1}

var errWitnessOutdated = errors.New("the register of the time record is written, but its witness is not")

// GetKey returns the key of the register of tenant. It is outside the tenant's
// prefix, where an owner deletes what the manifest does not reference.
func GetKey(tenant chain.TenantID) string { return "time-records/" + tenant.String() }

// GetNodeRecordID returns the id of the record of the times that node has closed, which no tenant has.
// It shows a reader that the first commit of a tenant without a record may precede the closed time.
func GetNodeRecordID(node string) (id chain.TenantID) {
	digest := sha256.Sum256([]byte("node/" + node))
	copy(id[:], digest[:])
	return id
}

// registerReader is register.Read or register.Heal.
type registerReader func(context.Context, objectstore.Store, string) (register.Value, error)

// storedRecord is the register, the witness and the fallback of one record.
type storedRecord struct {
	value register.Value
	// valueErr is objectstore.ErrNotFound or the damage of a register that has no valid copy.
	valueErr       error
	valueRanges    []clock.UncertainRange
	witness        witness
	fallbackRanges []clock.UncertainRange
	// fallbackErr fails a reader, but not a writer: the register must have every range once the fallback is readable.
	fallbackErr error
}

// readRecord returns damage only if neither the register nor the witness has the ranges.
func readRecord(
	ctx context.Context, store objectstore.Store, tenant chain.TenantID, readRegister registerReader,
) (stored storedRecord, err error) {
	var reads sync.WaitGroup
	reads.Go(func() { stored.witness, err = readWitness(ctx, store, tenant) })
	// Heal would fail while the fallback alone cannot be written.
	reads.Go(func() { _, stored.fallbackRanges, stored.fallbackErr = readFallback(ctx, store, tenant, register.Read) })
	stored.value, stored.valueErr = readRegister(ctx, store, GetKey(tenant))
	reads.Wait()
	if stored.witness.damage != nil && errors.Is(stored.valueErr, objectstore.ErrNotFound) {
		// That read may have preceded the creation of the register, which precedes a torn upload of the witness.
		stored.value, stored.valueErr = readRegister(ctx, store, GetKey(tenant))
	}
	isAbsent := errors.Is(stored.valueErr, objectstore.ErrNotFound)
	switch {
	case err != nil:
	case stored.valueErr == nil:
		stored.valueRanges, err = decodeRecord(GetKey(tenant), stored.value.Data)
	case isAbsent:
		err = stored.witness.damage
	case !failure.IsDamage(stored.valueErr) || stored.witness.ranges == nil:
		err = stored.valueErr
	}
	return stored, err
}

// listRanges includes added, and the ranges of the witness, which a register that was rolled back lacks.
// The fallback is merged last, so that a range that both it and added have still replaces its provisional version.
func (s storedRecord) listRanges(added ...clock.UncertainRange) []clock.UncertainRange {
	return MergeCopies(s.fallbackRanges, mergeRanges(MergeCopies(s.witness.ranges, s.valueRanges), added))
}

// ReadRanges returns the uncertain ranges of tenant, in ascending order of First. They include
// copied, the ranges in a manifest that was read earlier, in case the store has lost the record.
func ReadRanges(
	ctx context.Context, store objectstore.Store, tenant chain.TenantID, copied ...clock.UncertainRange,
) ([]clock.UncertainRange, error) {
	stored, err := readRecord(ctx, store, tenant, register.Read)
	if err = cmp.Or(err, stored.fallbackErr); err != nil {
		return nil, err
	}
	return MergeCopies(copied, stored.listRanges()), nil
}

// AddRanges adds ranges to the record of tenant. Any node may call it, also one that no longer owns the tenant.
func AddRanges(ctx context.Context, store objectstore.Store, tenant chain.TenantID, ranges []clock.UncertainRange) error {
	for {
		err := writeRecord(ctx, store, tenant, ranges)
		if !errors.Is(err, register.ErrConflict) && !errors.Is(err, objectstore.ErrPreconditionFailed) {
			return err
		}
	}
}

func writeRecord(ctx context.Context, store objectstore.Store, tenant chain.TenantID, added []clock.UncertainRange) error {
	stored, err := readRecord(ctx, store, tenant, register.Heal)
	if err != nil {
		return err
	}
	ranges := stored.listRanges(added...)
	data, write := encodeRanges(ranges), register.Swap
	if stored.valueErr != nil && !errors.Is(stored.valueErr, objectstore.ErrNotFound) {
		write = register.Recreate
	}
	if !slices.Equal(ranges, stored.valueRanges) {
		_, err = write(ctx, store, GetKey(tenant), stored.value, data)
	}
	if err != nil || slices.Equal(ranges, stored.witness.ranges) {
		return err
	}
	if err := stored.witness.replace(ctx, store, tenant, data); err != nil {
		return fmt.Errorf("%w: %w", errWitnessOutdated, err)
	}
	return nil
}

// HealRecord rewrites the damaged or outdated copies of the record of tenant, if it has one. It returns the damage
// of a register without a valid copy, and an error if the witness cannot replace that. A write in progress
// looks like the damage of a single copy, so that is not returned. copied and ranges are as for ReadRanges.
func HealRecord(
	ctx context.Context, store objectstore.Store, tenant chain.TenantID, copied ...clock.UncertainRange,
) (ranges []clock.UncertainRange, healed, err error) {
	stored, err := readRecord(ctx, store, tenant, register.Read)
	ranges = MergeCopies(copied, stored.listRanges())
	isIntact := len(stored.value.Degraded) == 0 && slices.Equal(stored.valueRanges, stored.witness.ranges)
	if err = cmp.Or(err, stored.fallbackErr); err != nil || isIntact && AreCovered(stored.valueRanges, ranges) {
		return ranges, nil, err
	}
	switch healed = stored.valueErr; {
	case !errors.Is(healed, objectstore.ErrNotFound):
	case stored.witness.ranges == nil && AreCovered(stored.fallbackRanges, ranges):
		healed = nil // Only the fallback was written.
	default:
		// The register is written first, but its read may have preceded both writes.
		if _, healed = register.Read(ctx, store, GetKey(tenant)); errors.Is(healed, objectstore.ErrNotFound) {
			healed = failure.NewMissing(register.CopyKeys(GetKey(tenant))[1])
		}
	}
	storedRanges := stored.listRanges()
	lost := slices.DeleteFunc(slices.Clone(ranges), func(uncertain clock.UncertainRange) bool { return isCovered(storedRanges, uncertain) })
	return ranges, healed, AddRanges(ctx, store, tenant, lost)
}

func encodeRanges(ranges []clock.UncertainRange) []byte {
	body, _ := json.Marshal(ranges) // Every field is an integer.
	return chain.AppendChecksum(append(recordFormat.EncodeHeader(), body...))
}

func decodeRecord(key string, data []byte) ([]clock.UncertainRange, error) {
	ranges, err := DecodeRanges(data)
	if err != nil {
		return nil, failure.NewCorrupt(register.CopyKeys(key)[0], err)
	}
	return ranges, nil
}

// DecodeRanges parses the data of a record.
func DecodeRanges(data []byte) (ranges []clock.UncertainRange, _ error) {
	body, err := recordFormat.DecodeEnvelope(data)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&ranges); err != nil {
		return nil, fmt.Errorf("%s is intact but does not parse: %w: %w", recordFormat.Name, err, chain.ErrUnsupportedVersion)
	}
	return ranges, nil
}

// MergeCopies returns the ranges of an earlier and a later copy of one record. It modifies neither.
func MergeCopies(earlier, later []clock.UncertainRange) []clock.UncertainRange {
	return mergeRanges(slices.Clone(earlier), later)
}

// mergeRanges adds added to stored, in place of their provisional versions.
func mergeRanges(stored, added []clock.UncertainRange) []clock.UncertainRange {
	for _, next := range added {
		if isCovered(stored, next) {
			continue
		}
		stored = append(slices.DeleteFunc(stored, func(old clock.UncertainRange) bool {
			return next.Covers(old) || (old.IsProvisional() && old.First == next.First && old.HasSameDirection(next))
		}), next)
	}
	slices.SortStableFunc(stored, func(a, b clock.UncertainRange) int { return cmp.Compare(a.First, b.First) })
	for len(stored) > maxRangeCount {
		stored = mergeOldest(stored)
	}
	return stored
}

// mergeOldest replaces two of the three oldest ranges, which have the same direction, by one that covers both.
func mergeOldest(ranges []clock.UncertainRange) []clock.UncertainRange {
	removedIndex := 2
	if ranges[0].HasSameDirection(ranges[1]) {
		removedIndex = 1
	}
	removed := ranges[removedIndex]
	kept := &ranges[slices.IndexFunc(ranges, removed.HasSameDirection)]
	kept.Since = min(kept.Since, removed.Since)
	kept.Last = max(kept.Last, removed.Last)
	kept.Until = max(cmp.Or(kept.Until, math.MaxInt64), cmp.Or(removed.Until, math.MaxInt64))
	if removed.Offset.Abs() > kept.Offset.Abs() {
		kept.Offset = removed.Offset
	}
	return slices.Delete(ranges, removedIndex, removedIndex+1)
}

func isCovered(ranges []clock.UncertainRange, candidate clock.UncertainRange) bool {
	return slices.ContainsFunc(ranges, func(other clock.UncertainRange) bool { return other.Covers(candidate) })
}

// AreCovered reports whether candidates add nothing to ranges.
func AreCovered(ranges, candidates []clock.UncertainRange) bool {
	return !slices.ContainsFunc(candidates, func(candidate clock.UncertainRange) bool { return !isCovered(ranges, candidate) })
}
