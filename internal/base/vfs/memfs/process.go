package memfs

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"bilberry.dev/bilberry/internal/base/vfs"
)

// ErrKilled is the error of every call of a killed Process.
var ErrKilled = errors.New("the process was killed")

// Process is one process's access to a Disk. It implements vfs.FS.
type Process struct {
	disk        *Disk
	interceptor Interceptor
	bootCount   int
	// openFiles is nil after Kill. The disk's mutex guards it.
	openFiles map[*file]struct{}
}

var _ vfs.FS = (*Process)(nil)

// NewProcess returns a live process. interceptor may be nil.
func (d *Disk) NewProcess(interceptor Interceptor) *Process {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &Process{disk: d, interceptor: interceptor, bootCount: d.bootCount, openFiles: map[*file]struct{}{}}
}

// Kill closes the process's files and fails its later calls. The page cache keeps its unsynced changes.
func (p *Process) Kill() {
	_ = p.runLocked(func() error { // It fails only if the process is already dead.
		for opened := range p.openFiles {
			opened.release()
		}
		p.openFiles = nil
		return nil
	})
}

func (p *Process) runLocked(action func() error) error {
	p.disk.mutex.Lock()
	defer p.disk.mutex.Unlock()
	if p.openFiles == nil || p.bootCount != p.disk.bootCount {
		return ErrKilled
	}
	return action()
}

func (p *Process) intercept(call Call) error {
	if p.interceptor == nil {
		return nil
	}
	if err := p.runLocked(func() error { return nil }); err != nil {
		return err
	}
	return p.interceptor(call)
}

func (p *Process) runCall(call Call, action func() error) error {
	err := p.intercept(call)
	if err == nil {
		err = p.runLocked(action)
	}
	return describeError(call, err)
}

func describeError(call Call, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: string(call.Operation), Path: call.Path, Err: err}
}

// runSync syncs the inode that find returns, unless the interceptor fails the call.
func (p *Process) runSync(path string, find func() (*inode, error)) error {
	call := Call{Operation: Sync, Path: path}
	injected := p.intercept(call)
	return describeError(call, p.runLocked(func() error {
		node, err := find()
		switch {
		case err != nil:
			return err
		case injected != nil:
			node.failSync(injected)
		default:
			p.disk.syncInode(node)
		}
		return injected
	}))
}

// OpenFile implements vfs.FS.
func (p *Process) OpenFile(path string, flag int) (vfs.File, error) {
	call := Call{Operation: Open, Path: path}
	if flag&os.O_CREATE != 0 {
		call.Operation = Create
	}
	opened := &file{process: p, path: path, flag: flag}
	err := p.runCall(call, func() error {
		found, err := p.disk.findEntry(path)
		if err != nil {
			return err
		}
		switch opened.node = found.getInode(); {
		case opened.node == nil && flag&os.O_CREATE == 0:
			return syscall.ENOENT
		case opened.node == nil:
			opened.node = &inode{}
			p.disk.changeDirectories(assignment{found, opened.node})
		case flag&os.O_EXCL != 0:
			return syscall.EEXIST
		case opened.node.isDirectory():
			return syscall.EISDIR
		}
		opened.node.openCount++
		p.openFiles[opened] = struct{}{}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if flag&os.O_TRUNC != 0 {
		if err := opened.Truncate(0); err != nil {
			return nil, errors.Join(err, opened.Close())
		}
	}
	return opened, nil
}

func (p *Process) inspectInode(path string, inspect func(*inode) error) error {
	return p.runCall(Call{Operation: Stat, Path: path}, func() error {
		node, err := p.disk.findInode(path)
		if err != nil {
			return err
		}
		return inspect(node)
	})
}

// Stat implements vfs.FS.
func (p *Process) Stat(path string) (info fs.FileInfo, err error) {
	err = p.inspectInode(path, func(node *inode) error {
		info = node.describe(filepath.Base(path))
		return nil
	})
	return info, err
}

// ReadDir implements vfs.FS.
func (p *Process) ReadDir(path string) (entries []fs.DirEntry, err error) {
	err = p.inspectInode(path, func(node *inode) error {
		if !node.isDirectory() {
			return syscall.ENOTDIR
		}
		for _, name := range slices.Sorted(maps.Keys(node.entries)) {
			entries = append(entries, fs.FileInfoToDirEntry(node.entries[name].describe(name)))
		}
		return nil
	})
	return entries, err
}

// ReadFreeBytes implements vfs.FS.
func (p *Process) ReadFreeBytes(path string) (freeBytes int64, err error) {
	err = p.inspectInode(path, func(*inode) error {
		freeBytes = p.disk.countFreeBlocks() * blockSize
		return nil
	})
	return freeBytes, err
}

// Sync implements vfs.FS.
func (p *Process) Sync(path string) error {
	return p.runSync(path, func() (*inode, error) { return p.disk.findInode(path) })
}

// Mkdir implements vfs.FS.
func (p *Process) Mkdir(path string) error {
	return p.runCall(Call{Operation: Mkdir, Path: path}, func() error {
		found, err := p.disk.findEntry(path)
		if err != nil {
			return err
		}
		if found.getInode() != nil {
			return syscall.EEXIST
		}
		p.disk.changeDirectories(assignment{found, newDirectory()})
		return nil
	})
}

// Rename implements vfs.FS.
func (p *Process) Rename(oldPath, newPath string) error {
	return p.runCall(Call{Operation: Rename, Path: oldPath, NewPath: newPath}, func() error {
		source, err := p.disk.findEntry(oldPath)
		if err != nil {
			return err
		}
		target, err := p.disk.findEntry(newPath)
		if err != nil {
			return err
		}
		moved, replaced := source.getInode(), target.getInode()
		switch {
		case moved == nil:
			return syscall.ENOENT
		case replaced != nil && replaced.isDirectory():
			return syscall.EEXIST // as os.Rename, also for an empty directory
		case moved == replaced:
			return nil
		case replaced != nil && moved.isDirectory():
			return syscall.ENOTDIR
		case strings.HasPrefix(filepath.Join("/", newPath), filepath.Join("/", oldPath)+"/"):
			return syscall.EINVAL
		case replaced != nil:
			p.markUnlinked(replaced)
		}
		p.disk.changeDirectories(assignment{source, nil}, assignment{target, moved})
		return nil
	})
}

func (p *Process) markUnlinked(node *inode) {
	node.isUnlinked = true
	p.disk.releaseIfUnused(node)
}

// Remove implements vfs.FS.
func (p *Process) Remove(path string) error {
	return p.runCall(Call{Operation: Remove, Path: path}, func() error {
		found, err := p.disk.findEntry(path)
		if err != nil {
			return err
		}
		switch node := found.getInode(); {
		case node == nil:
			return syscall.ENOENT
		case node == p.disk.root:
			return syscall.EBUSY
		case len(node.entries) > 0:
			return syscall.ENOTEMPTY
		default:
			p.markUnlinked(node)
		}
		p.disk.changeDirectories(assignment{found, nil})
		return nil
	})
}

// RemoveAll implements vfs.FS. Like os.RemoveAll it is not atomic, and an empty path is no error.
func (p *Process) RemoveAll(path string) error {
	if path == "" {
		return nil
	}
	children, err := p.ReadDir(path)
	if errors.Is(err, syscall.ENOTDIR) {
		err = nil
	}
	for _, child := range children {
		err = errors.Join(err, p.RemoveAll(filepath.Join(path, child.Name())))
	}
	if err == nil {
		err = p.Remove(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
