package auditstore

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/internal/proof"
	"bilberry.dev/bilberry/internal/store/layout"
)

const (
	levelCount = 3
	// mergeThreshold is the number of objects from which a level is merged into the next.
	mergeThreshold = 32
	// maxMergedSpan bounds how long a record outlasts its retention, since an object expires with its last record.
	maxMergedSpan    = 30 * 24 * time.Hour
	mergeConcurrency = 32
	// maxUnrecordedAge lets one write of the inventory cover many uploads.
	maxUnrecordedAge = time.Hour
)

// Merge rewrites the objects of each level that has many as few of the next. It is safe beside another Merge:
// an object goes only once a new one of a higher level has its records.
func Merge(ctx context.Context, store Store, retention time.Duration) error {
	for level := range levelCount - 1 {
		objects, err := listObjects(ctx, store, store.Kind.FormatKey(level), "")
		if dueTime := chain.TimeOf(time.Now().Add(-maxUnrecordedAge)); err == nil && len(objects) > 0 && objects[0].lastTime < dueTime {
			err = updateInventory(ctx, store, inventoryChange{listed: objects, dueTime: dueTime})
		}
		if err != nil || len(objects) < mergeThreshold {
			return err
		}
		for len(objects) > 0 {
			inputCount, byteCount := 1, objects[0].recordBytes
			for _, next := range objects[1:] {
				if byteCount += next.recordBytes; byteCount > maxRecordBytes || next.lastTime > objects[0].firstTime.Add(maxMergedSpan) {
					break
				}
				inputCount++
			}
			if err := mergeObjects(ctx, store, objects[:inputCount], retention); err != nil {
				return err
			}
			objects = objects[inputCount:]
		}
	}
	return nil
}

// mergeObjects leaves a damaged input, which queries then report.
func mergeObjects(ctx context.Context, store Store, inputs []object, retention time.Duration) error {
	var mutex sync.Mutex
	var entries []entry
	var replaced []string
	err := parallel.ForEach(ctx, inputs, mergeConcurrency, func(ctx context.Context, input object) error {
		content, _, err := readObject(ctx, store, input.key)
		if failure.IsDamage(err) {
			slog.Warn("an object of the audit log is not merged", "error", err)
			return nil
		} else if err != nil {
			return err
		}
		decoded := make([]entry, len(content.Records))
		for index, line := range content.Records {
			if decoded[index], err = decodeEntry(line); err != nil {
				return err
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		entries, replaced = append(entries, decoded...), append(replaced, input.key)
		return nil
	})
	if err != nil || len(entries) == 0 {
		return err
	}
	mergedKey, err := putObject(ctx, store, inputs[0].level+1, sortEntries(entries), retention, replaced)
	if err == nil {
		err = updateInventory(ctx, store, inventoryChange{mergedKey: mergedKey, removedKeys: replaced})
	}
	if err != nil {
		return err
	}
	return deletion.Delete(ctx, store, proof.New(layout.DeleteMergedOrExpired, replaced...))
}

// DeleteExpired deletes the objects whose last record precedes cutoff, and adds the others to the inventory.
func DeleteExpired(ctx context.Context, store Store, cutoff chain.Time) error {
	listed, err := listObjects(ctx, store, store.Kind.FormatKey(), "")
	if err != nil {
		return err
	}
	var keys []string
	for _, next := range listed {
		if next.lastTime < cutoff {
			keys = append(keys, next.key)
		}
	}
	if err := updateInventory(ctx, store, inventoryChange{listed: listed, cutoff: cutoff}); err != nil {
		return err
	}
	return deletion.Delete(ctx, store, proof.New(layout.DeleteMergedOrExpired, keys...))
}
