package driver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

// The kinds of object that SelectTarget selects. The first three hold data, and the others are one copy of a two-copy record.
const (
	ObjectSnapshot    = "snapshot"
	ObjectSegment     = "segment"
	ObjectPack        = "pack"
	ObjectManifest    = "manifest"
	ObjectNameBinding = "name_index"
	ObjectStreamIndex = "stream_index"
	ObjectArchive     = "archive"
)

const maxSelectionAttempts = 30

// stateAbandoned is the state of a stream without a writer; see package pack.
const stateAbandoned = "abandoned"

// IsRecordKind reports whether objectKind is stored as two copies.
func IsRecordKind(objectKind string) bool {
	return objectKind != ObjectSnapshot && objectKind != ObjectSegment && objectKind != ObjectPack
}

// Target is an object to damage.
type Target struct {
	// OwnerIndex is the index of the node that owned the tenant at the selection, or -1.
	OwnerIndex int
	object     storedObject
	// tenant needs the object to restore point.
	tenant *tenant
	point  history.Point
}

// recordReport is the output of `bilberry inspect`, with the fields that the driver reads from a manifest or stream index.
type recordReport struct {
	DegradedCopies []string `json:"degraded_copies"`
	Content        struct {
		State string
		Owner struct {
			Stream struct {
				Node   string
				Number uint64
			}
		}
		Archives []struct {
			Copies []storedObject
			Base   struct{ Txid int64 }
		}
	} `json:"content"`
}

// SelectTarget returns an object of objectKind that a live tenant needs, or nil if it finds none.
// Every tenant has a manifest, a name binding and a stream index, so finding none of those is an error.
func (d *Driver) SelectTarget(ctx context.Context, objectKind string) (_ *Target, err error) {
	if !IsRecordKind(objectKind) {
		if err := d.explainPublishedTxids(ctx); err != nil {
			return nil, err
		}
	}
	lacksArchive := map[*tenant]bool{}
	for range maxSelectionAttempts {
		t := d.drawSkewedTenant()
		target := &Target{object: storedObject{Kind: objectKind}, tenant: t}
		if !IsRecordKind(objectKind) {
			target.object.Key, target.point = d.selectDataObject(ctx, t, objectKind)
		} else if !lacksArchive[t] {
			target.object.Key, target.point, err = d.selectRecordCopy(ctx, t, objectKind)
			lacksArchive[t] = err == nil
		}
		if target.object.Key != "" {
			target.OwnerIndex = d.findOwner(t)
			return target, nil
		}
	}
	if err != nil && objectKind != ObjectArchive {
		return nil, fmt.Errorf("select an object of kind %s: %w", objectKind, err)
	}
	return nil, ctx.Err()
}

// selectDataObject returns a key of objectKind that a restore of point has just read, or "".
func (d *Driver) selectDataObject(ctx context.Context, t *tenant, objectKind string) (key string, point history.Point) {
	restored, objects := d.restoreWithObjects(ctx, t, history.Point{})
	// A lost pack is distinguishable from the end of its stream only once a sync has put it in the owner's index.
	synced := d.syncTenant(ctx, t)
	if !restored.IsAcknowledged() || !synced.IsAcknowledged() {
		return "", point
	}
	objects = slices.DeleteFunc(objects, func(object storedObject) bool {
		return object.Kind != objectKind || objectKind == ObjectPack && !strings.Contains(object.Key, "/"+synced.Reply.Status.Owner+"/")
	})
	if len(objects) == 0 {
		return "", point
	}
	return drawElement(d.newRandom(), objects).Key, newTxidPoint(restored.Reply.Txid)
}

// selectRecordCopy returns the key of one copy of t's record of objectKind, or "" if t has no archive.
func (d *Driver) selectRecordCopy(ctx context.Context, t *tenant, objectKind string) (key string, point history.Point, err error) {
	manifestKey, manifest, err := d.inspectManifest(ctx, t)
	if err != nil {
		return "", point, err
	}
	random := d.newRandom()
	switch copyIndex, content := random.IntN(2), manifest.Content; {
	case objectKind == ObjectManifest:
		key = fmt.Sprintf("%s.%d", manifestKey, copyIndex)
	case objectKind == ObjectNameBinding:
		key = d.formatKey("names/%s/index.%d", t.name, copyIndex)
	case objectKind == ObjectStreamIndex:
		key = d.formatKey("streams/%s/%d/index.%d", content.Owner.Stream.Node, content.Owner.Stream.Number, copyIndex)
	case len(content.Archives) == 0:
		return "", point, nil
	default:
		archive := drawElement(random, content.Archives)
		return d.formatKey("%s", drawElement(random, archive.Copies).Key), newTxidPoint(archive.Base.Txid), nil
	}
	// An earlier round may have torn the other copy.
	if err := d.probeRegister(ctx, key); err != nil {
		return "", point, err
	}
	return key, point, nil
}

// formatKey returns the key relative to the bucket, given one relative to the store's prefix.
func (d *Driver) formatKey(format string, arguments ...any) string {
	prefix := ""
	if location, err := url.Parse(d.Cluster.Store.URL); err == nil { // Every command reports an invalid URL.
		prefix = strings.TrimPrefix(location.Path, "/")
	}
	return path.Join(prefix, fmt.Sprintf(format, arguments...))
}

func (d *Driver) inspectRecord(ctx context.Context, key string) (report recordReport, err error) {
	output, err := d.runStoreCommand(ctx, d.ScratchDirectory, "inspect", key)
	if err == nil {
		err = json.Unmarshal(output, &report)
	}
	return report, err
}

// inspectManifest returns t's manifest, and its key without the suffix of a copy.
func (d *Driver) inspectManifest(ctx context.Context, t *tenant) (key string, report recordReport, err error) {
	event := d.getStatus(ctx, t)
	if !event.IsAcknowledged() {
		return "", report, getError(event)
	}
	key = d.formatKey("tenants/%s/manifest", event.Reply.Status.ID)
	report, err = d.inspectRecord(ctx, key+".0")
	return key, report, err
}

// probeRecord fails while the record of target has a damaged copy that the service must replace.
func (d *Driver) probeRecord(ctx context.Context, target *Target) error {
	if target.object.Kind == ObjectArchive {
		return d.probeArchive(ctx, target)
	}
	return d.probeRegister(ctx, target.object.Key)
}

func (d *Driver) probeRegister(ctx context.Context, key string) error {
	report, err := d.inspectRecord(ctx, key)
	if err == nil && len(report.DegradedCopies) > 0 && report.Content.State != stateAbandoned {
		return fmt.Errorf("the copies %q are degraded", report.DegradedCopies)
	}
	return err
}

// probeArchive relies on an archive being immutable: its replacement has another key.
func (d *Driver) probeArchive(ctx context.Context, target *Target) error {
	if target.tenant.isDeleted.Load() {
		return nil
	}
	_, manifest, err := d.inspectManifest(ctx, target.tenant)
	for _, archive := range manifest.Content.Archives {
		if slices.Contains(archive.Copies, storedObject{Key: target.object.Key}) {
			return errors.New("the manifest still references " + target.object.Key)
		}
	}
	return err
}
