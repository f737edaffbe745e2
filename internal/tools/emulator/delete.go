package emulator

import (
	"net/http"
	"strings"
	"sync"
	"time"

	"bilberry.dev/bilberry/internal/tools/emulator/diskstore"
)

const (
	maxDeleteKeyCount        = 1000
	maxDeletionHistoryLength = 10_000
)

type objectIdentifier struct{ Key string }

func (x *exchange) readDeleteKeys() ([]string, error) {
	var document struct {
		Objects []objectIdentifier `xml:"Object"`
	}
	if err := readXMLBody(x.request, &document); err != nil {
		return nil, err
	}
	if count := len(document.Objects); count == 0 || count > maxDeleteKeyCount {
		return nil, newS3Error(http.StatusBadRequest, "MalformedXML", "the request has %d keys, expected 1 to %d", count, maxDeleteKeyCount)
	}
	var keys []string
	for _, object := range document.Objects {
		keys = append(keys, object.Key)
	}
	return keys, nil
}

func (x *exchange) deleteObjects() error {
	type keyError struct{ Key, Code string }
	type DeleteResult struct {
		Deleted []objectIdentifier
		Error   []keyError
	}
	var result DeleteResult
	var names []string
	for _, key := range x.keys {
		if x.fault.name == FaultConflict && x.fault.random.IntN(2) == 0 {
			result.Error = append(result.Error, keyError{key, "SlowDown"})
			continue
		}
		names = append(names, x.getName(key))
		result.Deleted = append(result.Deleted, objectIdentifier{key})
	}
	if err := x.applyWrite(func() error { return x.server.objects.deleteObjects(names, x.recordDeletion) }); err != nil {
		return err
	}
	if x.request.Method == http.MethodDelete {
		return x.writeStatus(http.StatusNoContent)
	}
	return x.writeXML(http.StatusOK, result)
}

func (x *exchange) recordDeletion(name string, object *diskstore.Object) {
	x.server.beforeReplace(x.client, strings.TrimPrefix(name, x.getName("")), nil)
	x.server.deletions.addDeletion(deletion{newListEntry(name, object), x.server.readClock()})
}

type deletion struct {
	entry     listEntry
	deletedAt time.Time
}

// deletionHistory holds the most recently deleted objects, which a stale listing still shows.
type deletionHistory struct {
	mutex     sync.Mutex
	deletions []deletion
}

func (h *deletionHistory) addDeletion(deleted deletion) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.deletions = append(h.deletions, deleted)
	h.deletions = h.deletions[max(0, len(h.deletions)-maxDeletionHistoryLength):]
}

// listEntries returns the deleted objects under prefix, from start on, that existed at moment.
func (h *deletionHistory) listEntries(prefix, start string, moment time.Time) (entries []listEntry) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, deleted := range h.deletions {
		entry := deleted.entry
		if deleted.deletedAt.After(moment) && !entry.modified.After(moment) && entry.name >= start && strings.HasPrefix(entry.name, prefix) {
			entries = append(entries, entry)
		}
	}
	return entries
}
