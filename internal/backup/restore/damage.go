package restore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// ErrChecksumMismatch reports that valid objects did not produce the recorded
// database. It comes with failure.ObjectCorrupt and the key of the manifest.
var ErrChecksumMismatch = errors.New("restored pages do not match the database checksum")

var errStaleManifest = failure.Errorf(failure.Unavailable, "the manifest changed during the read")

// inputID identifies one input of a plan: a snapshot, a pack piece or a section of a segment.
type inputID struct {
	// name is the generation of a snapshot, or else the key of the input's first object.
	name      string
	firstTxid chain.Txid
	isMerged  bool
}

// inputError is a failure to read one input.
type inputError struct {
	input      inputID
	kind       manifest.ObjectKind
	generation string
	err        error
}

func (e *inputError) Error() string { return fmt.Sprintf("generation %s: %v", e.generation, e.err) }

func (e *inputError) Unwrap() error { return e.err }

// damageSet is the damage that one call has met. Later plans avoid it.
type damageSet struct {
	inputs   []*inputError
	messages []string
	// avoidMerged is set once a plan produced a wrong database.
	avoidMerged bool
}

// recordError adds err and reports whether it is new.
func (d *damageSet) recordError(err error) bool {
	d.avoidMerged = d.avoidMerged || errors.Is(err, ErrChecksumMismatch)
	if failed, ok := errors.AsType[*inputError](err); ok {
		if d.findError(failed.input) != nil {
			return false
		}
		d.inputs = append(d.inputs, failed)
		return true
	}
	if slices.Contains(d.messages, err.Error()) {
		return false
	}
	d.messages = append(d.messages, err.Error())
	return true
}

// findError returns the recorded error of input, or nil.
func (d *damageSet) findError(input inputID) error {
	for _, failed := range d.inputs {
		if failed.input == input {
			return failed
		}
	}
	return nil
}

// describeDamage converts the result of findError.
func describeDamage(err error) manifest.Damage {
	failed, _ := errors.AsType[*inputError](err)
	coded := failure.From(err)
	return manifest.Damage{Key: coded.Key, Code: coded.Code, Kind: failed.kind, Generation: failed.generation}
}

// findWrongMergedSections compares each merged section that the plan avoided with its history.
func (e *execution) findWrongMergedSections(ctx context.Context) (found []manifest.Damage) {
	options := segmentstore.CheckOptions{
		PageSize: e.pageSize, Throttle: e.options.Throttle, FS: e.options.FS, TempDirectory: e.options.TempDirectory,
	}
	for _, current := range e.steps {
		if !current.canUseMerged() {
			continue
		}
		if err := segmentstore.CheckMerged(ctx, e.store, current.tenant, *current.segment, options); failure.IsDamage(err) {
			found = append(found, describeDamage(current.wrapError(err)))
		} else if err != nil {
			// The restore itself has succeeded, and the next verification repeats the comparison.
			slog.WarnContext(ctx, "a merged section could not be compared with its history", "tenant", current.tenant, "error", err)
		}
	}
	return found
}

// UseBucketKey makes the message of err name its object as users see it. The
// error's Key stays relative to the store's prefix.
func UseBucketKey(store objectstore.Store, err error) error {
	coded := failure.From(err)
	if coded.Key == "" {
		return err
	}
	coded.Message = failure.ReplaceKey(coded.Message, coded.Key, store.BucketKey(coded.Key))
	return coded
}
