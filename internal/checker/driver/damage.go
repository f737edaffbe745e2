package driver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/checker/history"
)

// The kinds of object that DamageAndRepair selects.
const (
	ObjectSnapshot = "snapshot"
	ObjectSegment  = "segment"
	ObjectPack     = "pack"
	ObjectManifest = "manifest"
)

const maxSelectionAttempts = 30

// DamageFunc damages the object at key, and reports whether it still existed.
type DamageFunc func(key string) (bool, error)

// DamageAndRepair damages an object of objectKind that a restore has just read, repeats
// that restore, and has every tenant that may depend on the object verified.
func (d *Driver) DamageAndRepair(ctx context.Context, objectKind string, damage DamageFunc) error {
	for range maxSelectionAttempts {
		t := d.drawSkewedTenant()
		key, point := d.selectObject(ctx, t, objectKind)
		if key == "" {
			continue
		}
		isDamaged, err := damage(key)
		if err != nil {
			return err
		}
		if isDamaged {
			d.restorePoint(ctx, t, point)
			defer d.restorePoint(ctx, t, point)
			return visitConcurrently(d.listLiveTenants(), func(t *tenant) error { return d.requireRequests(ctx, t, d.verifyTenant, d.syncTenant) })
		}
	}
	return ctx.Err()
}

// selectObject returns a key of objectKind that point needs, or "".
func (d *Driver) selectObject(ctx context.Context, t *tenant, objectKind string) (key string, point history.Point) {
	restored, objects := d.restoreWithObjects(ctx, t, history.Point{})
	// A lost pack is distinguishable from the end of its stream only once a sync has put it in the owner's index.
	synced := d.syncTenant(ctx, t)
	if !restored.IsAcknowledged() || !synced.IsAcknowledged() {
		return "", point
	}
	random, status := d.newRandom(), synced.Reply.Status
	for _, object := range objects {
		if prefix, _, found := strings.Cut(object.Key, status.ID+"/snapshots/"); found {
			objects = append(objects, storedObject{fmt.Sprintf("%s%s/manifest.%d", prefix, status.ID, random.IntN(2)), ObjectManifest})
		}
	}
	objects = slices.DeleteFunc(objects, func(object storedObject) bool {
		return object.Kind != objectKind || objectKind == ObjectPack && !strings.Contains(object.Key, "/"+status.Owner+"/")
	})
	if len(objects) == 0 {
		return "", point
	}
	return drawElement(random, objects).Key, newTxidPoint(restored.Reply.Txid)
}

// RequireScheduledRepair damages an idle tenant's current snapshot, and waits until the
// service has replaced it without a request that could reveal the damage.
func (d *Driver) RequireScheduledRepair(ctx context.Context, damage DamageFunc) error {
	t := d.listLiveTenants()[0]
	var generation string
	err := d.WaitUntil(ctx, t.name, "a snapshot is taken and damaged", func() error {
		snapshot := d.snapshotTenant(ctx, t)
		key, _ := d.selectObject(ctx, t, ObjectSnapshot)
		if key == "" || !snapshot.IsAcknowledged() {
			return errors.Join(errors.New("no snapshot was selected"), getError(snapshot))
		}
		generation = snapshot.Reply.Status.Generation
		_, err := damage(key)
		return err
	})
	if err != nil {
		return err
	}
	return d.WaitUntil(ctx, t.name, "scheduled verification repairs a damaged snapshot", func() error {
		event := d.getStatus(ctx, t)
		if !event.IsAcknowledged() {
			return getError(event)
		}
		if status := event.Reply.Status; status.Generation == generation || !status.Protected || status.SnapshotPendingSince != nil {
			return fmt.Errorf("generation is %s (damaged: %s) and protected is %t", status.Generation, generation, status.Protected)
		}
		return getError(d.restorePoint(ctx, t, history.Point{}))
	})
}
