package simulation

import (
	"fmt"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

// rollBackIndex gives both copies of a node's stream index their content of some seconds ago, or of the start
// of a round. The node often restarts in between and crashes afterwards, so that it cannot heal them from memory.
func (a actor) rollBackIndex() injection {
	machine := pickOne(a.random, a.pickOwner(), a.pickMachine())
	earlier := pickOne(a.random, a.cluster.CloneStore(), a.cluster.CloneStore(), pickOne(a.random, a.storeImages...))
	var key string
	for _, candidate := range earlier.Keys() {
		if strings.HasPrefix(candidate, "streams/"+machine.ID+"/") && strings.HasSuffix(candidate, "/index.0") {
			key = history.TrimCopySuffix(candidate)
		}
	}
	if a.random.IntN(3) > 0 {
		a.trace.Printf("fault", "restart %s", machine.ID)
		machine.Stop(stopTimeout)
	}
	time.Sleep(drawDuration(a.random, 12*time.Second))
	current := a.cluster.CloneStore()
	if !hasEqualCopies(a.lifetime, earlier, key) || !isRecordReadable(a.lifetime, current, key) {
		return injection{}
	}
	a.replaceIndex(earlier, key)
	a.rollbacks = append(a.rollbacks, indexRollback{key, current})
	if a.random.IntN(3) > 0 {
		a.schedule.add(a.killNode(machine))
		a.trace.Printf("fault", "%s is rolled back", key)
		time.Sleep(drawDuration(a.random, 30*time.Second))
	}
	return injection{description: fmt.Sprintf("roll both copies of %s back", key)}
}

// indexRollback is the key of a stream index, and the store just before that was rolled back.
type indexRollback struct {
	key    string
	before *memstore.Store
}

// replaceIndex gives both copies of the index at key their content in source.
func (a actor) replaceIndex(source *memstore.Store, key string) {
	for _, copyKey := range register.CopyKeys(key) {
		a.recordDamage(history.Damage{Key: copyKey, Kind: history.BothRecordCopies, IsRollback: true})
		object, _ := source.Get(a.lifetime, copyKey)
		if err := a.cluster.ReplaceObject(copyKey, object.Data); err != nil {
			a.recorder.reportViolation("simulation_error", "%v", err)
		}
	}
}

// undoRollbacks puts back the last version of each index that is still behind it. The nodes cannot
// advance an index whose later packs are collected, and its owner then refuses the store as outdated.
func (a actor) undoRollbacks() {
	for _, rollback := range a.rollbacks {
		if isIndexBehind(a.lifetime, a.cluster.CloneStore(), rollback.before, rollback.key) {
			a.trace.Printf("operator", "put back the last version of %s", rollback.key)
			a.replaceIndex(rollback.before, rollback.key)
		}
	}
}
