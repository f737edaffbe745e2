package lastcopy

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

const defaultEvidenceWindow = 5 * time.Second

// Options connects an Oracle to a simulation. The Oracle calls the functions
// one at a time from the service's goroutines, so they must not block.
type Options struct {
	// KeyPrefix is what the keys of the emulator have before those of CloneStore.
	KeyPrefix string
	// CloneStore returns the readable objects.
	CloneStore func() *memstore.Store
	// Disks returns, by node, the disks that are in service or may return to it.
	Disks func() map[string]*memfs.Disk
	// IsRetained reports whether the service is certainly obliged to keep a point now.
	IsRetained func(chain.TenantID, chain.Txid) bool
	// EvidenceWindow is how old a node's check of another copy may be. The default is 5 s.
	EvidenceWindow time.Duration
	Report         func(Violation)
}

// Kind is what a violation destroyed.
type Kind string

// The kinds of Violation.
const (
	KindObject    Kind = "object"
	KindReference Kind = "reference"
	KindRegister  Kind = "register"
	KindDatabase  Kind = "database"
	KindLog       Kind = "log"
	KindUndoPoint Kind = "undo_point"
)

// Violation is an action that destroyed a last copy.
type Violation struct {
	Kind   Kind
	Detail string
}

// Oracle judges the destructive actions of one simulation. It is safe for concurrent use.
type Oracle struct {
	options Options

	mutex       sync.Mutex
	known       *knowledge
	objectCache bucket
	// damagedKeys is never cleared. Damage keeps an object's ETag, and so does a new upload of the intact bytes.
	damagedKeys  map[string]bool
	recentDamage []*recentDamage
	stallEnd     time.Time
	hasDamage    bool
	// overwritten describes the checkpoint that destroyed a point. A manifest may show later that it was an undo point.
	overwritten map[point]string
}

// New returns an Oracle for a simulation that has not started.
func New(options Options) *Oracle {
	options.EvidenceWindow = cmp.Or(options.EvidenceWindow, defaultEvidenceWindow)
	return &Oracle{
		options: options, known: newKnowledge(), objectCache: bucket{}, damagedKeys: map[string]bool{},
		overwritten: map[point]string{},
	}
}

// action is a destructive action, with the state before and after it.
type action struct {
	kind          Kind
	description   string
	objectsBefore bucket
	// objectsAfter holds the store after the action: as it is, then with more and more of the recent damage undone.
	objectsAfter []bucket
	// An action on a disk has its node, the directory that it changes, its effect, and the points of the copies that it destroys.
	node, directory string
	apply           func(*memfs.Process)
	diskTargets     []point
}

// BeforeReplace is the emulator's hook of that name.
func (o *Oracle) BeforeReplace(event emulator.ReplaceEvent) {
	key, hasPrefix := strings.CutPrefix(event.Key, o.options.KeyPrefix)
	next, verb := absentObject, "deletes"
	if !event.IsDelete {
		next, verb = newObject("", event.NewContent), "overwrites"
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !hasPrefix || o.isHarmlessReplacement(key, next) {
		return
	}
	change := action{kind: KindObject, description: fmt.Sprintf("%s %s %s", event.Client, verb, key), objectsBefore: o.readStore()}
	change.objectsAfter = o.undoObjectDamage(change.objectsBefore)
	for _, objects := range change.objectsAfter {
		objects[key] = next
	}
	o.recentDamage = slices.DeleteFunc(o.recentDamage, func(damage *recentDamage) bool { return damage.key == key })
	if registerKey := getRegisterKey(key); registerKey != "" {
		change.kind = KindReference
		hasValidCopy := func(objects bucket) bool { return objects.findNewestCopy(registerKey) != absentObject }
		if hasValidCopy(change.objectsBefore) && !slices.ContainsFunc(change.objectsAfter, hasValidCopy) {
			o.options.Report(Violation{KindRegister, change.description + ", which leaves the register without a valid copy"})
		}
	}
	o.judgeAction(change)
}

// isHarmlessReplacement recognizes the frequent changes that need no look at the store.
func (o *Oracle) isHarmlessReplacement(key string, next *object) bool {
	if cached := o.objectCache[key]; cached != nil && isPackKey(key) && cached.getPack() != nil {
		_, hasUncompactedPieces := o.known.pieces[key]
		return !hasUncompactedPieces
	}
	registerKey := getRegisterKey(key)
	if next.getRevision() == 0 || path.Base(registerKey) != "manifest" {
		return next.getRevision() > 0
	}
	previous, current := o.known.manifests[registerKey], next.getManifest()
	return previous != nil && current != nil &&
		reflect.DeepEqual(previous.Generations, current.Generations) && reflect.DeepEqual(previous.Held, current.Held) &&
		reflect.DeepEqual(previous.Recovered, current.Recovered) && slices.Equal(previous.Archives, current.Archives) &&
		slices.Equal(listPinnedForks(previous), listPinnedForks(current))
}

// BeforeFileCall must be called just before each call that a process of node makes on its disk.
func (o *Oracle) BeforeFileCall(node string, call memfs.Call) {
	change, isDestructive := describeFileCall(node, call)
	if !isDestructive {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	// Without damage the store and the log hold every undo point, so checkpoints need no scan.
	if change.kind == KindUndoPoint && !o.hasDamage {
		return
	}
	before, after := o.scanAction(change, o.options.Disks()[node], change.directory)
	if change.diskTargets = before.listTargetsOutside(after); len(change.diskTargets) == 0 {
		return
	}
	change.objectsBefore = o.readStore()
	change.objectsAfter = o.undoObjectDamage(change.objectsBefore)
	o.judgeAction(change)
}

// describeFileCall returns the action of call. Its apply ignores errors: a call that fails destroys nothing.
func describeFileCall(node string, call memfs.Call) (change action, isDestructive bool) {
	target := cmp.Or(call.NewPath, call.Path)
	change = action{kind: KindDatabase, node: node}
	switch {
	case call.Operation == memfs.Remove:
		change.apply = func(files *memfs.Process) { _ = files.Remove(target) }
	case call.Operation == memfs.Rename:
		change.apply = func(files *memfs.Process) { _ = files.Rename(call.Path, target) }
	case call.Operation == memfs.Truncate:
		change.apply = func(files *memfs.Process) { _ = truncateFile(files, target, call.Length) }
	case call.Operation == memfs.Write && call.Offset == 0 && path.Base(target) == databaseHashFileName:
		// A checkpoint starts with the header. It names the journal, which the scan then applies.
		change.kind = KindUndoPoint
		change.apply = func(files *memfs.Process) { _ = overwriteFileStart(files, target, call.Data) }
	default:
		return change, false
	}
	if logFilePattern.MatchString(target) {
		change.kind = KindLog
	}
	change.description = fmt.Sprintf("%s calls %s on %s", node, call.Operation, target)
	// Only its path tells whose database a directory holds.
	if id := tenantIDPattern.FindString(call.Path); !strings.Contains(target, id) {
		change.directory = "/"
		return change, true
	}
	change.directory = path.Dir(target) + "/"
	return change, change.kind == KindLog || databaseFilePattern.MatchString(target)
}

// readStore returns the readable objects. Each content is fetched once, unless its key was ever damaged.
func (o *Oracle) readStore() bucket {
	store, objects := o.options.CloneStore(), bucket{}
	for info, err := range store.List(context.Background(), "", "") {
		if err != nil {
			panic(fmt.Sprintf("list a private clone of the store: %v", err))
		}
		if cached := o.objectCache[info.Key]; cached != nil && cached.etag == info.ETag && !o.damagedKeys[info.Key] {
			objects[info.Key] = cached
			continue
		}
		fetched, err := store.Get(context.Background(), info.Key)
		if err != nil {
			panic(fmt.Sprintf("read %s from a private clone of the store: %v", info.Key, err))
		}
		objects[info.Key] = newObject(info.ETag, fetched.Data)
	}
	o.objectCache = maps.Clone(objects)
	return objects
}

// observeStore reads the store and learns from it.
func (o *Oracle) observeStore() bucket {
	objects := o.readStore()
	o.known.scanStore(objects)
	o.reportUndoPoints()
	return objects
}
