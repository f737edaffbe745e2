package auditstore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/register"
)

// A listing cannot show that an object is lost. So a register names the objects of a log that a node has seen, and a
// reader takes those for candidates too. A merge or the expiry removes an object from it before deleting that.

// inventory (format 6) is the content of that register.
type inventory struct {
	// Keys is sorted.
	Keys []string `json:"keys"`
	// RemovedThrough has, for each level, the highest last time of a removed object. No object up to that time is added,
	// because a listing may still have one that is being deleted.
	RemovedThrough [levelCount]chain.Time `json:"removed_through"`
}

func (store Store) getInventoryKey() string {
	return layout.LogInventory.FormatKey(strings.TrimSuffix(store.Kind.FormatKey(), "/"))
}

// decodeInventory takes the results of register.Read or register.Heal. A lost inventory is empty, and starts again.
func decodeInventory(value register.Value, err error) (stored inventory, _ register.Value, _ error) {
	if value, err = register.IgnoreLoss(value, err); err == nil && value.Revision != 0 {
		err = json.Unmarshal(value.Data, &stored)
	}
	if err != nil {
		return stored, value, fmt.Errorf("read the inventory of the log: %w", err)
	}
	return stored, value, nil
}

// readInventory returns the objects that must exist, unless a later read lacks them.
func readInventory(ctx context.Context, store Store) ([]object, error) {
	stored, _, err := decodeInventory(register.Read(ctx, store, store.getInventoryKey()))
	return store.parseKeys(stored.Keys), err
}

func (store Store) parseKeys(keys []string) (objects []object) {
	for _, key := range keys {
		if parsed, isValid := store.parseKey(key); isValid {
			objects = append(objects, parsed)
		}
	}
	return objects
}

// inventoryChange describes what a node has seen of a log, and what it is about to delete.
type inventoryChange struct {
	listed []object
	// dueTime, if not zero, postpones the change until it adds an object whose last record precedes it.
	dueTime chain.Time
	// mergedKey, if not empty, is the new object that replaces removedKeys.
	mergedKey   string
	removedKeys []string
	// cutoff, if not zero, removes every object whose last record precedes it.
	cutoff chain.Time
}

// RecordUploads adds the objects of level 0 to the inventory, so that readers report their loss.
func RecordUploads(ctx context.Context, store Store) error {
	listed, err := listObjects(ctx, store, store.Kind.FormatKey(0), "")
	if err != nil {
		return err
	}
	return updateInventory(ctx, store, inventoryChange{listed: listed})
}

// updateInventory creates no inventory until every node maintains it.
func updateInventory(ctx context.Context, store Store, change inventoryChange) error {
	const maxAttemptCount = 8
	for attempt := 1; ; attempt++ {
		stored, value, err := decodeInventory(register.Heal(ctx, store, store.getInventoryKey()))
		if err != nil {
			return err
		}
		next, err := change.applyTo(ctx, store, stored)
		if err != nil || slices.Equal(next.Keys, stored.Keys) && next.RemovedThrough == stored.RemovedThrough {
			return err
		}
		if value.Revision == 0 {
			if record, err := clusterrecord.Read(ctx, store); err != nil && !clusterrecord.IsLost(err) {
				return err
			} else if record.MinFormat < formatgate.EvidenceFormat {
				return nil
			}
		}
		data, err := json.Marshal(next)
		if err == nil {
			_, err = register.Overwrite(ctx, store, store.getInventoryKey(), value, 0, data)
		}
		if !errors.Is(err, register.ErrConflict) || attempt == maxAttemptCount {
			return err
		}
	}
}

func (c inventoryChange) applyTo(ctx context.Context, store Store, stored inventory) (inventory, error) {
	known, removedKeys := store.parseKeys(stored.Keys), slices.Clone(c.removedKeys)
	isKept := indexKeys(known)
	if c.mergedKey != "" {
		isKept[c.mergedKey] = true
	}
	added := slices.DeleteFunc(slices.Clone(c.listed), func(o object) bool { return isKept[o.key] || o.lastTime <= stored.RemovedThrough[o.level] })
	if c.dueTime != 0 && !slices.ContainsFunc(added, func(o object) bool { return o.lastTime < c.dueTime }) {
		return stored, nil
	}
	for _, listed := range added {
		replacedKeys, err := findReplacedKeys(ctx, store, listed, known)
		if err != nil {
			return stored, err
		}
		isKept[listed.key], removedKeys = true, append(removedKeys, replacedKeys...)
	}
	removed := store.parseKeys(removedKeys)
	for _, kept := range store.parseKeys(slices.Collect(maps.Keys(isKept))) {
		if kept.lastTime < c.cutoff {
			removed = append(removed, kept)
		}
	}
	for _, next := range removed {
		delete(isKept, next.key)
		stored.RemovedThrough[next.level] = max(stored.RemovedThrough[next.level], next.lastTime)
	}
	stored.Keys = slices.Sorted(maps.Keys(isKept))
	return stored, nil
}

// findReplacedKeys returns the inputs of merged if the inventory, which has known, may have missed that merge, as after a rollback.
func findReplacedKeys(ctx context.Context, store Store, merged object, known []object) ([]string, error) {
	if !slices.ContainsFunc(known, func(input object) bool {
		return input.level == merged.level-1 && input.firstTime >= merged.firstTime && input.lastTime <= merged.lastTime
	}) {
		return nil, nil
	}
	content, _, err := readObject(ctx, store, merged.key)
	if failure.IsDamage(err) {
		return nil, nil
	}
	return content.Replaces, err
}
