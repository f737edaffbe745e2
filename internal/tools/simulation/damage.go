package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

// quietPeriod is how long a record must have had no request before one of its copies is damaged.
// Otherwise a write that has already checked that copy might tear the other one, which no protocol survives.
const quietPeriod = time.Second

var (
	damageTargets = []string{"/snapshots/", "/segments/", "/packs/"}
	recordTargets = []string{"/manifest", "/manifest", "names/", "/index"}
	damageActions = []string{
		emulator.DamageDelete, emulator.DamageDelete, emulator.DamageTruncate, emulator.DamageFlip, emulator.DamageFlip, "unreadable",
	}
)

// lostRecord is a record whose copies a fault destroyed, with the versions that an operator can put back.
type lostRecord struct {
	key      string
	versions map[string][]byte
}

// pickKey returns a key that contains pattern, often the newest one. It returns "" if there is none.
func (a actor) pickKey(store *memstore.Store, pattern string) string {
	var objects []objectstore.ObjectInfo
	for object := range store.List(a.lifetime, "", "") {
		if strings.Contains(object.Key, pattern) {
			objects = append(objects, object)
		}
	}
	if len(objects) == 0 {
		return ""
	}
	slices.SortStableFunc(objects, func(a, b objectstore.ObjectInfo) int { return b.LastModified.Compare(a.LastModified) })
	return pickOne(a.random, objects[:min(len(objects), pickOne(a.random, 1, 4, len(objects), len(objects)))]...).Key
}

func (a actor) damageDataObject() injection { return a.damageObject(a.plan.damageTargets) }

func (a actor) damageRecordCopy() injection { return a.damageObject(recordTargets) }

func (a actor) damageObject(patterns []string) injection {
	store := a.cluster.CloneStore()
	key := a.pickKey(store, pickOne(a.random, patterns...))
	if key == "" || history.IsRecordCopy(key) && !a.isRecordQuiet(store, history.TrimCopySuffix(key)) {
		return injection{}
	}
	kind, action := history.DataObject, pickOne(a.random, a.plan.damageActions...)
	if history.IsRecordCopy(key) {
		kind = history.OneRecordCopy
	}
	if action == "unreadable" {
		action = pickOne(a.random, emulator.DamageUnavailable, emulator.DamageCutBody, emulator.DamageArchive)
	}
	return injection{description: a.applyDamage(store, key, kind, action)}
}

// isRecordQuiet reports whether the record at key has two intact copies and no write in progress.
func (a actor) isRecordQuiet(store *memstore.Store, key string) bool {
	lastRequest, _ := a.lastRequestTimes.Load(key)
	lastTime, _ := lastRequest.(time.Time)
	return time.Since(lastTime) > quietPeriod && hasEqualCopies(a.lifetime, store, key) &&
		!slices.ContainsFunc(a.lostRecords, func(lost lostRecord) bool { return lost.key == key }) &&
		!slices.ContainsFunc(a.cluster.Machines, (*cluster.Machine).HasDelayedStoreRequests)
}

func (a actor) applyDamage(store *memstore.Store, key string, kind history.DamageKind, action string) string {
	damage := emulator.Damage{Key: cluster.KeyPrefix + key, Action: action}
	info, _ := store.Head(a.lifetime, key)
	description := fmt.Sprintf("damage %s: %s", key, action)
	if action == emulator.DamageFlip || action == emulator.DamageTruncate {
		damage.Offset = new(a.random.Int64N(max(1, info.Size)))
		description += fmt.Sprintf(" at %d of %d", *damage.Offset, info.Size)
	}
	a.recordDamage(history.Damage{Key: key, Kind: kind, PackTenants: a.listPackTenants(store, key)})
	if err := a.cluster.Store.Damage(damage); err != nil {
		return fmt.Sprintf("%s failed: %v", description, err)
	}
	return description
}

// listPackTenants returns nil unless the object at key is a pack whose directory is intact.
func (a actor) listPackTenants(store *memstore.Store, key string) []chain.TenantID {
	if !strings.Contains(key, "/packs/") {
		return nil
	}
	object, _ := store.Get(a.lifetime, key)
	directory, _ := pack.Decode(object.Data)
	if directory == nil {
		return nil
	}
	tenants := []chain.TenantID{}
	for _, event := range directory.Events {
		tenants = append(tenants, event.Tenant)
	}
	return tenants
}

// recordDamage precedes the change of the object.
func (a actor) recordDamage(damage history.Damage) {
	damage.Time = a.clock.Now()
	a.recorder.changeHistory(func(h *history.History) { h.Damages = append(h.Damages, damage) })
	a.oracle.BeforeObjectDamage(cluster.KeyPrefix + damage.Key)
}

func (a actor) damageBothCopies() injection {
	store := a.cluster.CloneStore()
	key := history.TrimCopySuffix(a.pickKey(store, pickOne(a.random, "/manifest.", "names/", "/index.")))
	if key == "" || strings.HasPrefix(key, "nodes/") || !a.isRecordQuiet(store, key) {
		return injection{}
	}
	lost, action := lostRecord{key, map[string][]byte{}}, pickOne(a.random, emulator.DamageDelete, emulator.DamageFlip)
	var descriptions []string
	for _, copyKey := range []string{key + ".0", key + ".1"} {
		object, _ := store.Get(a.lifetime, copyKey)
		lost.versions[copyKey] = object.Data
		descriptions = append(descriptions, a.applyDamage(store, copyKey, history.BothRecordCopies, action))
	}
	a.lostRecords = append(a.lostRecords, lost)
	return injection{description: strings.Join(descriptions, ", ")}
}

// recoverLostRecords does what the manual asks of an operator: it puts back the last version of each
// record that has no readable copy. The index of a stream that nothing needs stays damaged.
func (a actor) recoverLostRecords() {
	for _, lost := range a.lostRecords {
		if a.isObsoleteIndex(lost.key) {
			continue
		}
		if err := a.putBackVersions(lost); err != nil {
			a.recorder.reportViolation("simulation_error", "%v", err)
		}
	}
	a.lostRecords = nil
	a.recorder.changeHistory(func(h *history.History) {
		for index, damage := range h.Damages {
			if damage.Kind == history.BothRecordCopies && damage.RecoveryTime.IsZero() {
				h.Damages[index].RecoveryTime = a.clock.Now()
			}
		}
	})
}

func (a actor) putBackVersions(lost lostRecord) error {
	current := a.cluster.CloneStore()
	if isRecordReadable(a.lifetime, current, lost.key) {
		return nil
	}
	store, err := a.cluster.OpenStore(a.lifetime)
	if err != nil {
		return err
	}
	for key, version := range lost.versions {
		// The condition keeps an owner's concurrent repair.
		info, _ := current.Head(a.lifetime, key)
		a.oracle.BeforeObjectDamage(cluster.KeyPrefix + key)
		_, err := store.Put(a.lifetime, key, version, objectstore.PutOptions{IfAbsent: info.ETag == "", IfMatch: info.ETag})
		a.trace.Printf("operator", "put back the last version of %s: error=%v", key, err)
		if err != nil && !errors.Is(err, objectstore.ErrPreconditionFailed) {
			return err
		}
	}
	return nil
}

// isObsoleteIndex reports whether key is the index of a stream that has a successor and that no manifest names.
func (a actor) isObsoleteIndex(key string) bool {
	if !strings.HasPrefix(key, "streams/") {
		return false
	}
	hasSuccessor, nodePrefix := false, strings.Join(strings.SplitAfter(key, "/")[:2], "")
	for _, other := range a.cluster.CloneStore().Keys() {
		if id, isTenantKey := parseTenantID(other); isTenantKey && strings.HasSuffix(other, "/manifest.0") &&
			a.mayNeedStream(id, key) {
			return false
		}
		hasSuccessor = hasSuccessor || strings.HasPrefix(other, nodePrefix) && strings.HasSuffix(other, "/index.1") &&
			other > key+".1"
	}
	return hasSuccessor
}
