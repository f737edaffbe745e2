package memfs

import (
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"
)

// inode is a directory or a file, as processes see it and as it is on the disk.
type inode struct {
	// Both maps are nil for a file.
	entries, durableEntries map[string]*inode

	cached, durable content
	// unwritten holds, by index, the cached blocks that a failed fsync marked clean.
	unwritten map[int64]*block
	// superseded holds unsynced versions that writeback may have stored before they were replaced.
	superseded versions
	openCount  int
	isUnlinked bool
	lockHolder *file
}

func newDirectory() *inode {
	return &inode{entries: map[string]*inode{}, durableEntries: map[string]*inode{}}
}

func newDurableFile(source content) *inode {
	return &inode{cached: source.clone(), durable: source.clone()}
}

func (n *inode) isDirectory() bool { return n.entries != nil }

// copyTree returns a wholly durable copy of the tree at n. It selects the version
// of each directory with getEntries and of each file with getContent, in path order.
func (n *inode) copyTree(getEntries func(*inode) map[string]*inode, getContent func(*inode) content) *inode {
	if !n.isDirectory() {
		return newDurableFile(getContent(n))
	}
	result, entries := newDirectory(), getEntries(n)
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		result.entries[name] = entries[name].copyTree(getEntries, getContent)
	}
	maps.Copy(result.durableEntries, result.entries)
	return result
}

func (n *inode) copyCachedTree() *inode {
	return n.copyTree(func(n *inode) map[string]*inode { return n.entries }, func(n *inode) content { return n.cached })
}

func (n *inode) copyDurableTree(getContent func(*inode) content) *inode {
	return n.copyTree(func(n *inode) map[string]*inode { return n.durableEntries }, getContent)
}

// visitFiles calls visit with each file of the tree at n, which has the given path, in path order.
func (n *inode) visitFiles(path string, visit func(path string, file *inode)) {
	if !n.isDirectory() {
		visit(path, n)
	}
	for _, name := range slices.Sorted(maps.Keys(n.entries)) {
		n.entries[name].visitFiles(filepath.Join(path, name), visit)
	}
}

// entry is a name in a directory. The empty name is the directory itself.
type entry struct {
	directory *inode
	name      string
}

func (e entry) getInode() *inode {
	if e.name == "" {
		return e.directory
	}
	return e.directory.entries[e.name]
}

type fileInfo struct {
	name string
	size int64
	mode fs.FileMode
}

func (n *inode) describe(name string) fileInfo {
	if n.isDirectory() {
		return fileInfo{name: name, mode: fs.ModeDir | 0o700}
	}
	return fileInfo{name: name, size: n.cached.size, mode: 0o600}
}

func (i fileInfo) Name() string      { return i.name }
func (i fileInfo) Size() int64       { return i.size }
func (i fileInfo) Mode() fs.FileMode { return i.mode }
func (i fileInfo) IsDir() bool       { return i.mode.IsDir() }
func (fileInfo) ModTime() time.Time  { return time.Time{} }
func (fileInfo) Sys() any            { return nil }
