package lastcopy

import (
	"maps"
	"slices"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/base/vfs/memfs"
)

// recentDamage holds the earlier content of one object or one disk, until the service can be expected to notice.
type recentDamage struct {
	expiry time.Time

	key    string
	object *object

	node string
	disk *memfs.Disk
}

// BeforeObjectDamage must be called just before the simulation damages or repairs the object
// at bucketKey, which has the form of emulator.ReplaceEvent.Key.
func (o *Oracle) BeforeObjectDamage(bucketKey string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	key := strings.TrimPrefix(bucketKey, o.options.KeyPrefix)
	objects := o.observeStore()
	o.recordDamage(recentDamage{key: key, object: objects.getObject(key)})
	delete(o.objectCache, key)
	o.damagedKeys[key] = true
}

// ExpireEvidence states that no node can have read the object at bucketKey before its last damage.
func (o *Oracle) ExpireEvidence(bucketKey string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	key := strings.TrimPrefix(bucketKey, o.options.KeyPrefix)
	o.recentDamage = slices.DeleteFunc(o.recentDamage, func(damage *recentDamage) bool { return damage.key == key })
}

// BeforeDiskDamage must be called just before the simulation damages, erases, rolls back or removes
// the disk of node. A power loss needs no call, since the service must not rely on unsynced data.
func (o *Oracle) BeforeDiskDamage(node string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if disk := o.options.Disks()[node]; disk != nil {
		o.recordDamage(recentDamage{node: node, disk: disk.Clone()})
	}
}

// ExtendEvidence announces that for duration a node may be stalled between
// checking a copy and acting on the result, as by a pause or an outage.
func (o *Oracle) ExtendEvidence(duration time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if end := time.Now().Add(duration); end.After(o.stallEnd) {
		o.stallEnd = end
	}
	for _, damage := range o.listRecentDamage() {
		damage.expiry = o.computeExpiry()
	}
}

func (o *Oracle) computeExpiry() time.Time {
	return time.Now().Add(max(0, time.Until(o.stallEnd)) + o.options.EvidenceWindow)
}

func (o *Oracle) recordDamage(damage recentDamage) {
	damage.expiry = o.computeExpiry()
	o.recentDamage, o.hasDamage = append(o.recentDamage, &damage), true
}

func (o *Oracle) listRecentDamage() []*recentDamage {
	o.recentDamage = slices.DeleteFunc(o.recentDamage, func(damage *recentDamage) bool { return time.Now().After(damage.expiry) })
	return o.recentDamage
}

// undoObjectDamage returns a copy of objects, and one more after each recent damage is undone, latest first.
// Each counts: what a damage replaced may be a torn upload, which a later upload has made whole.
func (o *Oracle) undoObjectDamage(objects bucket) []bucket {
	states := []bucket{maps.Clone(objects)}
	for _, damage := range slices.Backward(o.listRecentDamage()) {
		// A register copy that is valid now was rewritten after the damage.
		if damage.object != nil && damage.object != absentObject && objects.getObject(damage.key).getRevision() == 0 {
			undone := maps.Clone(states[len(states)-1])
			undone[damage.key] = damage.object
			states = append(states, undone)
		}
	}
	return states
}
