package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
	"bilberry.dev/bilberry/internal/tools/simulation/lastcopy"
)

// recordVersions holds every committed content of each record, as a bucket with versioning does.
type recordVersions struct {
	mutex    sync.Mutex
	contents map[string][][]byte
}

// saveVersion follows a write of the second copy of the record at key.
func (r *run) saveVersion(key string) {
	store := r.cluster.CloneStore()
	object, _ := store.Get(r.lifetime, key+".1")
	if !lastcopy.IsValidRecordCopy(object.Data) {
		return
	}
	r.versions.mutex.Lock()
	defer r.versions.mutex.Unlock()
	r.versions.contents[key] = append(r.versions.contents[key], object.Data)
}

// listEarlierVersions returns all but the last, newest first.
func (v *recordVersions) listEarlierVersions(key string) [][]byte {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	versions := slices.Clone(v.contents[key])
	slices.Reverse(versions)
	return versions[min(1, len(versions)):]
}

// pickVersion prefers the first of versions.
func (a actor) pickVersion(versions [][]byte) []byte {
	return pickOne(a.random, versions[:min(len(versions), pickOne(a.random, 1, 4, len(versions)))]...)
}

// rollBackIndex gives both copies of a node's stream index an earlier content. The node
// often restarts before and crashes afterwards, so that it cannot heal them from memory.
func (a actor) rollBackIndex() injection {
	machine := pickOne(a.random, a.pickOwner(), a.pickMachine())
	if a.random.IntN(3) > 0 {
		a.trace.Printf("fault", "restart %s", machine.ID)
		machine.Stop(stopTimeout)
	}
	time.Sleep(drawDuration(a.random, 12*time.Second))
	current := a.cluster.CloneStore()
	var key string
	for _, candidate := range current.Keys() {
		if strings.HasPrefix(candidate, "streams/"+machine.ID+"/") && strings.HasSuffix(candidate, "/index.0") {
			key = history.TrimCopySuffix(candidate)
		}
	}
	versions := a.versions.listEarlierVersions(key)
	// Nearly all versions are open, but another node acts at once on one that is not.
	if closed := slices.DeleteFunc(slices.Clone(versions), func(version []byte) bool {
		return lastcopy.DecodeIndex(key+".1", version).State == pack.StateOpen
	}); len(closed) > 0 && a.random.IntN(2) == 0 {
		versions = closed
	}
	if len(versions) == 0 || !isRecordReadable(a.lifetime, current, key) {
		return injection{}
	}
	a.rollBackRecord(current, key, a.pickVersion(versions))
	if a.random.IntN(3) > 0 {
		a.schedule.add(a.killNode(machine))
		a.trace.Printf("fault", "%s is rolled back", key)
		// With a short wait, the node can return before another has acted on the index.
		minWait := pickOne(a.random, 0, 10*time.Second)
		time.Sleep(minWait + drawDuration(a.random, 30*time.Second-minWait))
	}
	return injection{description: fmt.Sprintf("roll both copies of %s back", key)}
}

func (a actor) rollBackManifest() injection { return a.rollBackQuietRecord("/manifest.") }

// rollBackName often reuses a name first, since only that gives a binding an earlier version.
func (a actor) rollBackName() injection {
	if name := a.pickName(); a.random.IntN(2) == 0 {
		a.pickCaller().deleteTenant(name)
		a.createTenant(name)
		time.Sleep(2 * quietPeriod)
	}
	return a.rollBackQuietRecord("names/")
}

// rollBackQuietRecord gives both copies of a record whose key has pattern an earlier content.
// Sometimes an owner then crashes, so that it cannot heal them from memory.
func (a actor) rollBackQuietRecord(pattern string) injection {
	current := a.cluster.CloneStore()
	var keys []string
	for _, copyKey := range current.Keys() {
		if key, isCopy := strings.CutSuffix(copyKey, ".0"); isCopy && strings.Contains(copyKey, pattern) &&
			len(a.versions.listEarlierVersions(key)) > 0 && a.isRecordQuiet(current, key) {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		return injection{}
	}
	key, owner := pickOne(a.random, keys...), a.pickOwner()
	a.rollBackRecord(current, key, a.pickVersion(a.versions.listEarlierVersions(key)))
	if a.random.IntN(2) == 0 {
		a.schedule.add(a.killNode(owner))
	}
	return injection{description: fmt.Sprintf("roll both copies of %s back", key)}
}

// recordRollback is the key of a record, the value that it was rolled back to, and the store just before.
type recordRollback struct {
	key    string
	value  register.Value
	before *memstore.Store
}

func (a actor) rollBackRecord(current *memstore.Store, key string, version []byte) {
	for _, copyKey := range register.CopyKeys(key) {
		a.replaceRecordCopy(copyKey, version)
	}
	value, _ := register.Read(a.lifetime, a.cluster.CloneStore(), key)
	a.rollbacks = append(a.rollbacks, recordRollback{key, value, current})
}

func (a actor) replaceRecordCopy(copyKey string, content []byte) {
	a.recordDamage(history.Damage{Key: copyKey, Kind: history.BothRecordCopies, IsRollback: true})
	if err := a.cluster.ReplaceObject(copyKey, content); err != nil {
		a.recorder.reportViolation("simulation_error", "%v", err)
	}
}

// undoRollbacks puts back the last version of each record that is still behind it. The nodes cannot
// advance an index whose later packs are collected, and its owner then refuses the store as outdated.
func (a actor) undoRollbacks() {
	for _, rollback := range slices.Backward(a.rollbacks) {
		if !a.isStillRolledBack(rollback) {
			continue
		}
		a.trace.Printf("operator", "put back the last version of %s", rollback.key)
		for _, copyKey := range register.CopyKeys(rollback.key) {
			object, _ := rollback.before.Get(a.lifetime, copyKey)
			a.replaceRecordCopy(copyKey, object.Data)
		}
	}
}

// isStillRolledBack is false for a manifest or name that a node has changed since, which an operator must not overwrite.
func (a actor) isStillRolledBack(rollback recordRollback) bool {
	current := a.cluster.CloneStore()
	if strings.HasPrefix(rollback.key, "streams/") {
		return isIndexBehind(a.lifetime, current, rollback.before, rollback.key)
	}
	// The repair of one copy changes its bytes, but not the value.
	value, err := register.Read(a.lifetime, current, rollback.key)
	return err == nil && value.Revision == rollback.value.Revision && bytes.Equal(value.Data, rollback.value.Data)
}
