// Package vfs is the file system as a node sees it. Service code makes every
// file call through an FS, so that a simulation can substitute an in-memory disk.
package vfs

import (
	"io"
	"io/fs"
)

// FS is a file system. Its methods behave like the functions of package os with the
// same names, and their errors match the same values. Only the owner may access
// the files and directories that it creates.
type FS interface {
	// OpenFile takes the O_ flags of package os, and O_DIRECT.
	OpenFile(path string, flag int) (File, error)
	Stat(path string) (fs.FileInfo, error)
	ReadDir(path string) ([]fs.DirEntry, error)
	Mkdir(path string) error
	Rename(oldPath, newPath string) error
	Remove(path string) error
	RemoveAll(path string) error
	// Sync fsyncs the file or directory at path.
	Sync(path string) error
	// ReadFreeBytes returns the space that is available on the file system of path.
	ReadFreeBytes(path string) (int64, error)
}

// File is an open regular file. It is safe for concurrent use.
type File interface {
	io.ReadWriteCloser
	io.ReaderAt
	io.WriterAt
	// Name returns the path that was passed to OpenFile.
	Name() string
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
	// SyncData is fdatasync: Sync without the metadata that reading does not need.
	SyncData() error
	// Allocate is fallocate: it reserves disk space for a range.
	Allocate(mode AllocateMode, offset, length int64) error
	// Writeback is sync_file_range: it writes a range's dirty pages, but makes
	// nothing durable. A length of zero extends to the end of the file.
	Writeback(mode WritebackMode, offset, length int64) error
	// TryLock takes an exclusive advisory lock until Close, or fails if it is held.
	TryLock() error
}

// AllocateMode selects the effect of Allocate on the file size.
type AllocateMode int

const (
	// ExtendSize grows the file to the end of the range.
	ExtendSize AllocateMode = iota
	// KeepSize leaves the file size unchanged.
	KeepSize
)

// WritebackMode selects what Writeback waits for.
type WritebackMode int

const (
	// NoWait only starts the writes.
	NoWait WritebackMode = iota
	// WaitBefore waits for earlier writes of the range, and then starts new ones.
	WaitBefore
	// WaitAfter starts the writes and waits for them.
	WaitAfter
)

// OrOS returns files, or OS if files is nil. It resolves an optional FS.
func OrOS(files FS) FS {
	if files == nil {
		return OS
	}
	return files
}
