package pagestore

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"bilberry.dev/bilberry/internal/base/vfs"
)

const sectorSize = 512

// memoryFileSystem models a disk with a volatile cache. Power loss keeps any
// subset of the unsynced sectors, sizes and directory entries. As on Linux, a
// failed fsync marks the cached data clean, so a second fsync does not write it.
type memoryFileSystem struct {
	vfs.FS // nil: the package calls only the methods below

	mutex          sync.Mutex
	entries        map[string]*inode
	durableEntries map[string]*inode
	hook           func(operation, path string) error // runs before each operation, without mutex
	openCount      int
}

type inode struct {
	cached, durable []byte
	dirtySectors    map[int]bool
}

func newMemoryFileSystem() *memoryFileSystem {
	return &memoryFileSystem{entries: map[string]*inode{}, durableEntries: map[string]*inode{}}
}

func (m *memoryFileSystem) setHook(hook func(operation, path string) error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hook = hook
}

func (m *memoryFileSystem) runOperation(operation, path string, action func() error) error {
	m.mutex.Lock()
	hook := m.hook
	m.mutex.Unlock()
	if hook != nil {
		if err := hook(operation, path); err != nil {
			return err
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return action()
}

func (m *memoryFileSystem) readFile(path string) []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return bytes.Clone(m.entries[path].cached)
}

// writeFile sets the content of path without syncing it.
func (m *memoryFileSystem) writeFile(path string, content []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.entries[path] == nil {
		m.entries[path] = &inode{dirtySectors: map[int]bool{}}
	}
	m.entries[path].resizeCache(0)
	m.entries[path].writeCache(content, 0)
}

func (m *memoryFileSystem) simulatePowerLoss(random *rand.Rand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	keptQuarters := random.IntN(4)
	isKept := func() bool { return random.IntN(4) < keptQuarters }
	paths := maps.Clone(m.entries)
	maps.Copy(paths, m.durableEntries)
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		node := m.durableEntries[path]
		if isKept() {
			node = m.entries[path]
		}
		delete(m.entries, path)
		if node != nil {
			node.flushSectors(isKept)
			m.entries[path] = &inode{cached: bytes.Clone(node.durable), durable: bytes.Clone(node.durable), dirtySectors: map[int]bool{}}
		}
	}
	m.durableEntries = maps.Clone(m.entries)
}

func resizeWithZeros(data []byte, size int) []byte {
	return append(data[:min(size, len(data))], make([]byte, max(0, size-len(data)))...)
}

func (n *inode) markDirty(start, end int) {
	for sector := start / sectorSize; start < end && sector*sectorSize < end; sector++ {
		n.dirtySectors[sector] = true
	}
}

func (n *inode) resizeCache(size int) {
	n.markDirty(len(n.cached), size)
	n.cached = resizeWithZeros(n.cached, size)
}

func (n *inode) writeCache(data []byte, offset int) {
	n.resizeCache(max(len(n.cached), offset+len(data)))
	copy(n.cached[offset:], data)
	n.markDirty(offset, offset+len(data))
}

func (n *inode) flushSectors(isKept func() bool) {
	if isKept() {
		n.durable = resizeWithZeros(n.durable, len(n.cached))
	}
	size := min(len(n.cached), len(n.durable))
	for _, sector := range slices.Sorted(maps.Keys(n.dirtySectors)) {
		if start := sector * sectorSize; start < size && isKept() {
			copy(n.durable[start:], n.cached[start:min(size, start+sectorSize)])
		}
	}
	clear(n.dirtySectors)
}

func (m *memoryFileSystem) OpenFile(path string, flag int) (opened vfs.File, err error) {
	err = m.runOperation("open", path, func() error {
		switch node := m.entries[path]; {
		case node == nil && flag&os.O_CREATE == 0:
			return fs.ErrNotExist
		case node == nil:
			m.entries[path] = &inode{dirtySectors: map[int]bool{}}
		case flag&os.O_EXCL != 0:
			return fs.ErrExist
		case flag&os.O_TRUNC != 0:
			node.resizeCache(0)
		}
		m.openCount++
		opened = &memoryFile{files: m, node: m.entries[path], path: path}
		return nil
	})
	return opened, err
}

func (m *memoryFileSystem) Rename(oldPath, newPath string) error {
	return m.runOperation("rename", newPath, func() error {
		m.entries[newPath] = m.entries[oldPath]
		delete(m.entries, oldPath)
		return nil
	})
}

func (m *memoryFileSystem) Remove(path string) error {
	return m.runOperation("remove", path, func() error {
		if m.entries[path] == nil {
			return fs.ErrNotExist
		}
		delete(m.entries, path)
		return nil
	})
}

func (m *memoryFileSystem) ReadDir(directory string) (entries []fs.DirEntry, err error) {
	err = m.runOperation("list", directory, func() error {
		for _, path := range slices.Sorted(maps.Keys(m.entries)) {
			if filepath.Dir(path) == directory {
				entries = append(entries, memoryEntry{name: filepath.Base(path)})
			}
		}
		return nil
	})
	return entries, err
}

type memoryEntry struct {
	fs.DirEntry
	name string
}

func (e memoryEntry) Name() string { return e.name }

func (m *memoryFileSystem) Sync(directory string) error {
	return m.runOperation("sync", directory, func() error {
		m.durableEntries = maps.Clone(m.entries)
		return nil
	})
}

type memoryFile struct {
	vfs.File // nil: the package calls only the methods below

	files    *memoryFileSystem
	node     *inode
	path     string
	isClosed bool
}

func (f *memoryFile) runOperation(operation string, action func()) error {
	return f.files.runOperation(operation, f.path, func() error {
		if f.isClosed {
			return os.ErrClosed
		}
		action()
		return nil
	})
}

func (f *memoryFile) Name() string { return f.path }

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.runOperation("read", func() { count = copy(buffer, f.node.cached[min(int(offset), len(f.node.cached)):]) })
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (int, error) {
	return len(data), f.runOperation("write", func() { f.node.writeCache(data, int(offset)) })
}

func (f *memoryFile) Size() (size int64, err error) {
	err = f.runOperation("size", func() { size = int64(len(f.node.cached)) })
	return size, err
}

func (f *memoryFile) Truncate(size int64) error {
	return f.runOperation("truncate", func() { f.node.resizeCache(int(size)) })
}

func (f *memoryFile) Sync() error {
	err := f.runOperation("sync", func() { f.node.flushSectors(func() bool { return true }) })
	if errors.Is(err, syscall.EIO) {
		f.files.mutex.Lock()
		defer f.files.mutex.Unlock()
		clear(f.node.dirtySectors)
	}
	return err
}

func (f *memoryFile) Allocate(_ vfs.AllocateMode, _, _ int64) error {
	return f.runOperation("allocate", func() {})
}

func (f *memoryFile) Writeback(_ vfs.WritebackMode, _, _ int64) error {
	return f.runOperation("writeback", func() {})
}

func (f *memoryFile) Close() error {
	f.files.mutex.Lock()
	defer f.files.mutex.Unlock()
	if !f.isClosed {
		f.isClosed = true
		f.files.openCount--
	}
	return nil
}
