package memfs

import (
	"io"
	"os"
	"syscall"

	"bilberry.dev/bilberry/internal/base/vfs"
)

// file is an open handle. The disk's mutex guards it.
type file struct {
	process *Process
	node    *inode
	path    string
	flag    int
	offset  int64
}

func (f *file) checkAccess(call Call) error {
	accessMode := f.flag & syscall.O_ACCMODE
	switch _, isOpen := f.process.openFiles[f]; {
	case !isOpen:
		return os.ErrClosed
	case call.Offset < 0 || call.Length < 0:
		return syscall.EINVAL
	case call.Operation == Read && accessMode == os.O_WRONLY:
		return syscall.EBADF
	case call.Operation.IsMutation() && accessMode == os.O_RDONLY:
		return syscall.EBADF
	}
	return nil
}

func (f *file) runCall(operation Operation, offset, length int64, action func() error) error {
	return f.runCheckedCall(Call{Operation: operation, Path: f.path, Offset: offset, Length: length}, action)
}

func (f *file) runCheckedCall(call Call, action func() error) error {
	return f.process.runCall(call, func() error {
		if err := f.checkAccess(call); err != nil {
			return err
		}
		return action()
	})
}

func (f *file) Name() string { return f.path }

func (f *file) Size() (size int64, err error) {
	err = f.runCall(Stat, 0, 0, func() error {
		size = f.node.cached.size
		return nil
	})
	return size, err
}

func (f *file) Read(buffer []byte) (count int, err error) {
	err = f.runCall(Read, 0, int64(len(buffer)), func() error {
		count = f.node.cached.readAt(buffer, f.offset)
		f.offset += int64(count)
		return nil
	})
	if err == nil && count == 0 && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.runCall(Read, offset, int64(len(buffer)), func() error {
		count = f.node.cached.readAt(buffer, offset)
		return nil
	})
	if err == nil && count < len(buffer) {
		return count, io.EOF
	}
	return count, err
}

func (f *file) Write(data []byte) (count int, err error) {
	err = f.runCall(Write, 0, int64(len(data)), func() (err error) {
		if f.flag&os.O_APPEND != 0 {
			f.offset = f.node.cached.size
		}
		count, err = f.writeBlocks(data, f.offset)
		f.offset += int64(count)
		return err
	})
	return count, err
}

func (f *file) WriteAt(data []byte, offset int64) (count int, err error) {
	if f.flag&os.O_APPEND != 0 {
		return 0, describeError(Call{Operation: Write, Path: f.path}, syscall.EINVAL)
	}
	call := Call{Operation: Write, Path: f.path, Offset: offset, Length: int64(len(data)), Data: data}
	err = f.runCheckedCall(call, func() (err error) {
		count, err = f.writeBlocks(data, offset)
		return err
	})
	return count, err
}

// writeBlocks writes as much of data as the disk has space for.
func (f *file) writeBlocks(data []byte, offset int64) (count int, err error) {
	cached := &f.node.cached
	f.node.recordSize()
	for count < len(data) {
		position := offset + int64(count)
		f.node.recordBlock(position / blockSize)
		if err := f.allocateBlock(position / blockSize); err != nil {
			return count, err
		}
		count += cached.writeInBlock(data[count:], position)
		cached.size = max(cached.size, offset+int64(count))
		delete(f.node.unwritten, position/blockSize) // The block is dirty again.
	}
	return count, nil
}

func (f *file) allocateBlock(index int64) error {
	if f.node.cached.isAllocated(index) {
		return nil
	}
	if f.process.disk.countFreeBlocks() == 0 {
		return syscall.ENOSPC
	}
	f.process.disk.usedBlocks++
	f.node.cached.setBlock(index, zeroBlock)
	return nil
}

// Allocate keeps the blocks that it got before the disk was full, as ext4 does.
func (f *file) Allocate(mode vfs.AllocateMode, offset, length int64) error {
	return f.runCall(Allocate, offset, length, func() error {
		if length == 0 {
			return syscall.EINVAL
		}
		for index := offset / blockSize; index < countBlocks(offset+length); index++ {
			if err := f.allocateBlock(index); err != nil {
				return err
			}
		}
		if mode == vfs.ExtendSize {
			f.node.cached.size = max(f.node.cached.size, offset+length)
		}
		return nil
	})
}

func (f *file) Truncate(size int64) error {
	return f.runCall(Truncate, 0, size, func() error {
		cached := &f.node.cached
		f.node.recordSize()
		if size > cached.size {
			cached.size = size // Blocks that were allocated beyond the end stay.
			return nil
		}
		f.process.disk.usedBlocks -= cached.countAllocated(countBlocks(size))
		cached.truncate(size)
		return nil
	})
}

func (f *file) Sync() error {
	return f.process.runSync(f.path, func() (*inode, error) { return f.node, f.checkAccess(Call{}) })
}

func (f *file) SyncData() error { return f.Sync() }

// Writeback changes nothing, because CutPower may keep any unsynced sector anyway.
func (f *file) Writeback(_ vfs.WritebackMode, offset, length int64) error {
	return f.runCall(Writeback, offset, length, func() error { return nil })
}

func (f *file) TryLock() error {
	return f.runCall(Lock, 0, 0, func() error {
		if f.node.lockHolder != nil && f.node.lockHolder != f {
			return syscall.EWOULDBLOCK
		}
		f.node.lockHolder = f
		return nil
	})
}

func (f *file) Close() error {
	call := Call{Operation: "close", Path: f.path}
	return describeError(call, f.process.runLocked(func() error {
		err := f.checkAccess(call)
		if err == nil {
			f.release()
		}
		return err
	}))
}

func (f *file) release() {
	delete(f.process.openFiles, f)
	if f.node.lockHolder == f {
		f.node.lockHolder = nil
	}
	f.node.openCount--
	f.process.disk.releaseIfUnused(f.node)
}
