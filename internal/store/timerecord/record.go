package timerecord

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

var recordFormat = chain.Format{Name: "time record", Magic: "BBTR", Version: 1}

// GetKey returns the key of the register of tenant. It is outside the tenant's
// prefix, where an owner deletes what the manifest does not reference.
func GetKey(tenant chain.TenantID) string { return layout.TimeRecord.FormatKey(tenant) }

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
	reads.Go(func() { stored.fallbackRanges, stored.fallbackErr = readFallback(ctx, store, tenant) })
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

// readFallback reads the register in which format 4 stores the ranges that the record refuses.
func readFallback(ctx context.Context, store objectstore.Store, tenant chain.TenantID) ([]clock.UncertainRange, error) {
	value, err := register.Read(ctx, store, GetWitnessKey(tenant))
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return decodeRecord(GetWitnessKey(tenant), value.Data)
}

// listRanges includes the ranges of the witness, which a register that was rolled back lacks.
func (s storedRecord) listRanges() []clock.UncertainRange {
	return clock.MergeRanges(s.fallbackRanges, clock.MergeRanges(s.witness.ranges, s.valueRanges))
}

// ReadRanges returns the ranges in the record of tenant, in ascending order of First, merged with known.
func ReadRanges(
	ctx context.Context, store objectstore.Store, tenant chain.TenantID, known ...clock.UncertainRange,
) ([]clock.UncertainRange, error) {
	stored, err := readRecord(ctx, store, tenant, register.Read)
	if err = cmp.Or(err, stored.fallbackErr); err != nil {
		return nil, err
	}
	return MergeRecorded(known, stored.listRanges()), nil
}

// MergeRecorded merges known, the ranges of a manifest and a stream, with recorded, those of a record.
// Either may have the final version of a provisional range in the other.
func MergeRecorded(known, recorded []clock.UncertainRange) []clock.UncertainRange {
	final := slices.DeleteFunc(slices.Clone(known), clock.UncertainRange.IsProvisional)
	return clock.MergeRanges(known, clock.MergeRanges(recorded, final))
}

// failsEveryReader reports whether err also refuses every timestamp of the tenant permanently, so that
// no range is needed. An unreadable object may become readable at any time.
func failsEveryReader(err error) bool {
	return failure.IsDamage(err) && !errors.Is(err, objectstore.ErrUnreadable) || errors.Is(err, chain.ErrUnsupportedVersion)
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
