package emulator

import (
	"bytes"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/tools/emulator/diskstore"
)

// memoryObject is immutable, so readers and clones share its content.
type memoryObject struct {
	name     string
	metadata *diskstore.Object
	content  []byte
}

func (o *memoryObject) CopyRange(destination io.Writer, offset, length int64) error {
	_, err := destination.Write(o.content[offset : offset+length])
	return err
}

func (o *memoryObject) Close() error { return nil }

// memoryBackend is a backend that does no I/O.
type memoryBackend struct {
	// writeMutex is held from a write's callback until the write is applied. The callback may read.
	writeMutex sync.Mutex

	mutex         sync.Mutex
	sortedObjects []*memoryObject
	stagedExtents map[string][]byte
	lastExtentID  int
}

func newMemoryBackend() *memoryBackend { return &memoryBackend{stagedExtents: map[string][]byte{}} }

func (b *memoryBackend) Stage(write func(io.Writer) error) (*diskstore.Object, error) {
	var content bytes.Buffer
	// The wrapper hides ReadFrom, which would grow the buffer beyond the content.
	if err := write(struct{ io.Writer }{&content}); err != nil {
		return nil, err
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.lastExtentID++
	extent := diskstore.Extent{ID: strconv.Itoa(b.lastExtentID), Size: int64(content.Len())}
	b.stagedExtents[extent.ID] = content.Bytes()
	return &diskstore.Object{ETag: diskstore.FormatETag(xxh3.Hash128(content.Bytes())), Extents: []diskstore.Extent{extent}}, nil
}

func (b *memoryBackend) Discard(object *diskstore.Object) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, extent := range object.Extents {
		delete(b.stagedExtents, extent.ID)
	}
}

func (b *memoryBackend) getStagedContent(object *diskstore.Object) []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	content := slices.Clip(b.stagedExtents[object.Extents[0].ID])
	for _, extent := range object.Extents[1:] {
		content = append(content, b.stagedExtents[extent.ID]...)
	}
	return content
}

// searchName needs either mutex.
func (b *memoryBackend) searchName(name string) (index int, exists bool) {
	return slices.BinarySearchFunc(b.sortedObjects, name, func(object *memoryObject, name string) int {
		return strings.Compare(object.name, name)
	})
}

func (b *memoryBackend) Put(name string, next *diskstore.Object, check func(*diskstore.Object) error) error {
	defer b.Discard(next)
	b.writeMutex.Lock()
	defer b.writeMutex.Unlock()
	var current *diskstore.Object
	start, exists := b.searchName(name)
	end := start
	if exists {
		current, end = b.sortedObjects[start].metadata, start+1
	}
	if err := check(current); err != nil {
		return err
	}
	b.replaceObjects(start, end, &memoryObject{name, next, b.getStagedContent(next)})
	return nil
}

func (b *memoryBackend) deleteObjects(names []string, beforeDelete func(string, *diskstore.Object)) error {
	b.writeMutex.Lock()
	defer b.writeMutex.Unlock()
	for _, name := range names {
		if index, exists := b.searchName(name); exists {
			beforeDelete(name, b.sortedObjects[index].metadata)
			b.replaceObjects(index, index+1)
		}
	}
	return nil
}

func (b *memoryBackend) replaceObjects(start, end int, replacements ...*memoryObject) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.sortedObjects = slices.Replace(b.sortedObjects, start, end, replacements...)
}

func (b *memoryBackend) openObject(name string) (objectReader, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index, exists := b.searchName(name)
	if !exists {
		return objectReader{}, fs.ErrNotExist
	}
	return objectReader{b.sortedObjects[index].metadata, b.sortedObjects[index]}, nil
}

func (b *memoryBackend) Scan(start string, visit func(string, *diskstore.Object) string) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for {
		index, _ := b.searchName(start)
		if index == len(b.sortedObjects) {
			return nil
		}
		if start = visit(b.sortedObjects[index].name, b.sortedObjects[index].metadata); start == "" {
			return nil
		}
	}
}

func (b *memoryBackend) listObjects() []*memoryObject {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.sortedObjects)
}

func (b *memoryBackend) ReadUsage() (map[string]diskstore.Usage, error) {
	usageByKind := map[string]diskstore.Usage{}
	for _, object := range b.listObjects() {
		kind := ClassifyKey(object.name)
		usage := usageByKind[kind]
		usage.ObjectCount++
		usage.BytesStored += int64(len(object.content))
		usageByKind[kind] = usage
	}
	return usageByKind, nil
}

func (b *memoryBackend) Close() error { return nil }
