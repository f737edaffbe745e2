package restore

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path/filepath"

	"golang.org/x/sync/semaphore"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// Options configures ToFile and Verify.
type Options struct {
	// DryRun resolves the point and lists the objects without reading their pages or writing a file.
	DryRun bool
	// Concurrency is the number of snapshot chunks in flight. The default and maximum is 32.
	Concurrency int
	Throttle    parallel.Throttle
	// Budget, if not nil, delays the restore until its memory is available.
	Budget *Budget
	// Slots, if not nil, is acquired before Budget, so that restores which share it cannot fill the Budget's queue.
	Slots *semaphore.Weighted
	// IgnoreRetention accepts a point before the retention horizon while its objects are referenced.
	IgnoreRetention bool
	// RequirePins refuses a path through a fork's source that does not keep its point for that fork.
	// Such a path gives exact pages, but may expire at any time, so it proves nothing.
	RequirePins bool
	// TempDirectory receives the unlinked spill file of a long history. The default
	// is the output's directory, or os.TempDir for Verify.
	TempDirectory string
	// FS holds the output and TempDirectory. The default is vfs.OS.
	FS vfs.FS
	// BeforeRename, if not nil, is called once every page is written. Its error discards the output.
	BeforeRename func() error
}

// Object is a data object of a restore. Key is relative to the store's prefix.
type Object struct {
	Key  string              `json:"key"`
	Kind manifest.ObjectKind `json:"kind"`
}

// Result describes a successful restore.
type Result struct {
	Position chain.Position
	PageSize int
	// Generation is the one whose snapshot was read.
	Generation string
	// Objects lists the data objects in replay order.
	Objects []Object
	// Damaged lists the referenced objects that were missing or corrupt and were bypassed.
	Damaged []manifest.Damage
	// Warnings describes, for users, the damage and anything else unusual.
	Warnings []string
}

// ToFile writes the database at point to path, replacing any file there. The file
// appears only once its pages match the database checksum and are durable.
func (r *Reader) ToFile(ctx context.Context, point chain.Point, path string, options Options) (Result, error) {
	options.TempDirectory = cmp.Or(options.TempDirectory, filepath.Dir(path))
	return r.restorePoint(ctx, point, options, func(current *execution) error {
		return writeFile(ctx, vfs.OrOS(options.FS), path, current.getTargetSize(), func(write writeFunc) error {
			if err := current.producePages(ctx, write); err != nil || options.BeforeRename == nil {
				return err
			}
			return options.BeforeRename()
		})
	})
}

// Verify is ToFile without an output file: it produces and hashes every page.
func (r *Reader) Verify(ctx context.Context, point chain.Point, options Options) (Result, error) {
	return r.restorePoint(ctx, point, options, func(current *execution) error {
		return current.producePages(ctx, func([]byte, int64) error { return nil })
	})
}

func (r *Reader) restorePoint(ctx context.Context, point chain.Point, options Options, execute func(*execution) error) (Result, error) {
	if options.Slots != nil {
		if err := options.Slots.Acquire(ctx, 1); err != nil {
			return Result{}, err
		}
		defer options.Slots.Release(1)
	}
	var result Result
	damage := &damageSet{}
	err := r.runWithReload(ctx, damage, func(current *view) error {
		target, err := current.resolvePoint(ctx, point, options.IgnoreRetention)
		if err != nil {
			return err
		}
		pathPlanner := planner{damage: damage, requiresPins: options.RequirePins}
		path, err := pathPlanner.planPath(ctx, current, target.Txid)
		if err != nil {
			return err
		}
		run := newExecution(current, path, target, options)
		if options.DryRun {
			err = run.listInputs(ctx)
		} else {
			err = execute(run)
		}
		if err != nil {
			return err
		}
		result = Result{Position: target, PageSize: run.pageSize, Generation: path.generation.ID, Objects: run.getObjects(), Damaged: pathPlanner.avoided}
		if damage.avoidMerged {
			result.Damaged = append(result.Damaged, run.findWrongMergedSections(ctx)...)
		}
		result.Warnings, err = current.listWarnings(ctx, point, result.Damaged, damage.avoidMerged)
		return err
	})
	return result, r.describeError("restore "+point.String(), err)
}

func (v *view) listWarnings(ctx context.Context, point chain.Point, bypassed []manifest.Damage, hadMismatch bool) ([]string, error) {
	var warnings []string
	for _, damage := range bypassed {
		warnings = append(warnings, fmt.Sprintf("bypassed %s object %s of generation %s: %s", damage.Kind, v.store.BucketKey(damage.Key), damage.Generation, damage.Code))
	}
	if hadMismatch {
		const message = "the first attempt did not match the database checksum; the replay without merged sections did"
		slog.ErrorContext(ctx, message, "tenant", v.manifest.Tenant, "point", point.String())
		warnings = append(warnings, message)
	}
	if point == (chain.Point{}) {
		loaded, err := v.loadTail(ctx)
		if err != nil {
			return nil, err
		}
		if loaded.unconfirmedErr != nil {
			cause := UseBucketKey(v.store, loaded.unconfirmedErr)
			warnings = append(warnings, "ignored an unfinished or damaged last pack, which may hold later transactions: "+cause.Error())
		}
		if loaded.loss != nil {
			warnings = append(warnings, UseBucketKey(v.store, v.describePendingLoss(loaded)).Error())
		}
	}
	return warnings, nil
}
