package main

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/sqlite/walreader"
)

// openImportInput checks a file that is redirected to standard input as it does a named one.
func openImportInput(standardInput io.Reader, path string) (_ io.ReadCloser, size int64, err error) {
	if path != "-" {
		return openImportFile(path)
	}
	if file, ok := standardInput.(*os.File); ok {
		info, statErr := file.Stat()
		offset, seekErr := file.Seek(0, io.SeekCurrent)
		target, linkErr := filepath.EvalSymlinks(file.Name())
		if errors.Join(statErr, seekErr, linkErr) == nil && info.Mode().IsRegular() && offset == 0 {
			return newStableFileReader(file, target)
		}
	}
	return io.NopCloser(standardInput), -1, nil
}

// openImportFile returns a size of -1 for a pipe.
func openImportFile(path string) (_ io.ReadCloser, size int64, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, 0, markUsageError(err)
	}
	info, err := file.Stat()
	switch {
	case err != nil:
	case info.IsDir():
		err = newUsageError("%s is a directory, expected a SQLite file or a SQL dump", path)
	case !info.Mode().IsRegular():
		return file, -1, nil
	default:
		return newStableFileReader(file, path)
	}
	return nil, 0, errors.Join(err, file.Close())
}

// stableFileReader reads a file under SQLite's shared lock, and withholds its last bytes if it changed
// all the same. Pages of two states can pass an integrity check, so the node must not receive them all.
type stableFileReader struct {
	file      *os.File
	path      string
	info      fs.FileInfo
	byteCount int64
}

// newStableFileReader closes file if it fails.
func newStableFileReader(file *os.File, path string) (_ io.ReadCloser, size int64, err error) {
	reader := &stableFileReader{file: file, path: path}
	// Any other error means a file system without locks, on which SQLite takes none either.
	if lockErr := reader.setLock(unix.F_RDLCK); errors.Is(lockErr, unix.EAGAIN) || errors.Is(lockErr, unix.EACCES) {
		err = newUsageError("another process is writing %s, so it may hold part of a transaction; %s", path, snapshotRemedy)
	} else if reader.info, err = file.Stat(); err == nil {
		err = reader.checkUnchanged()
	}
	if err != nil {
		return nil, 0, errors.Join(err, reader.Close())
	}
	return reader, reader.info.Size(), nil
}

func (r *stableFileReader) setLock(lockType int16) error {
	lock := unix.Flock_t{Type: lockType, Start: walreader.SharedLockOffset, Len: walreader.SharedLockBytes}
	return unix.FcntlFlock(r.file.Fd(), unix.F_OFD_SETLK, &lock)
}

// checkUnchanged requires that the file is complete by itself, and still as r.info describes it.
func (r *stableFileReader) checkUnchanged() error {
	if journal := findJournal(r.path); journal != "" {
		return newUsageError("%s is a WAL or hot journal, so %s alone may lack transactions; %s", journal, r.path, snapshotRemedy)
	}
	current, err := os.Stat(r.path)
	if err == nil && (current.Size() != r.info.Size() || !current.ModTime().Equal(r.info.ModTime())) {
		return newUsageError("%s changed during the upload; %s", r.path, snapshotRemedy)
	}
	return err
}

// Read cannot fail after it has returned the last byte, because the node then completes the import.
func (r *stableFileReader) Read(buffer []byte) (int, error) {
	remainingBytes := r.info.Size() - r.byteCount
	if remainingBytes == 0 {
		return 0, io.EOF
	}
	count, err := r.file.Read(buffer[:min(int64(len(buffer)), remainingBytes)])
	if int64(count) == remainingBytes || errors.Is(err, io.EOF) {
		if err := r.checkUnchanged(); err != nil {
			return 0, err
		}
		_ = r.setLock(unix.F_UNLCK) // Close repeats it.
	}
	r.byteCount += int64(count)
	return count, err
}

// Close unlocks explicitly, because the shell may share a redirected file's description, which owns the lock.
func (r *stableFileReader) Close() error {
	_ = r.setLock(unix.F_UNLCK) // It fails only if locking did.
	return r.file.Close()
}
