package main

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// isInUse reports whether another process has a lock on the file at path, or has it open.
// It fails if the caller may not find that out.
func isInUse(path string) (bool, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer func() { _ = file.Close() }() // It also ends the lease.
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	// In WAL mode a connection holds a shared lock from its first read until it closes.
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK {
		return true, nil
	}
	switch err := requestLeaseAsOwner(file, info); {
	case err == nil:
		return false, nil
	case errors.Is(err, unix.EAGAIN) && !isOnNetworkFileSystem(file):
		return true, nil
	case errors.Is(err, unix.EACCES):
		return false, err
	default: // The file system grants no lease. One of the descriptors is file.
		return countDescriptors(info) > 1, nil
	}
}

// requestLeaseAsOwner requests a write lease, which any other descriptor prevents. Without CAP_LEASE,
// as for root in a default container, the thread needs the file system user id of the file's owner.
func requestLeaseAsOwner(file *os.File, info fs.FileInfo) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	if status, ok := info.Sys().(*syscall.Stat_t); ok && errors.Is(err, unix.EACCES) {
		// The call reports no failure. If the caller may not change its id, the lease is refused again.
		previousID, _ := unix.SetfsuidRetUid(int(status.Uid))
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		_ = unix.Setfsuid(previousID)
	}
	return err
}

// countDescriptors counts a file's descriptors in the processes that the caller may inspect.
func countDescriptors(info fs.FileInfo) (count int) {
	links, _ := filepath.Glob("/proc/[0-9]*/fd/*") // The pattern is valid.
	for _, link := range links {
		if target, err := os.Stat(link); err == nil && os.SameFile(info, target) {
			count++
		}
	}
	return count
}

// isOnNetworkFileSystem recognises the file systems that also refuse a lease which their server has not delegated.
func isOnNetworkFileSystem(file *os.File) bool {
	var status unix.Statfs_t
	types := []uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}
	return unix.Fstatfs(int(file.Fd()), &status) == nil && slices.Contains(types, uint32(status.Type))
}
