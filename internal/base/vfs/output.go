package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// aclAttribute is the extended attribute in which Linux stores a file's access control list.
const aclAttribute = "system.posix_acl_access"

// maxAttributeBytes is the kernel's limit for one extended attribute.
const maxAttributeBytes = 64 << 10

// ownedFile is a File on a file system that has owners and permissions.
type ownedFile interface {
	Chown(uid, gid int) error
	Chmod(mode fs.FileMode) error
}

// ReplaceOutputFile is ReplaceFile for a file that another program uses. The new file has the owner,
// group, mode and ACL of the one that it replaces; if this process may not set them, nothing is replaced.
func ReplaceOutputFile(files FS, path string, fill func(File) error) error {
	return ReplaceFile(files, path, func(file File) error {
		if err := copyPermissions(files, path, file); err != nil {
			return fmt.Errorf("keep the owner and mode of %s (run as its owner or as root, or choose another path): %w", path, err)
		}
		return fill(file)
	})
}

func copyPermissions(files FS, path string, file File) error {
	target, isOwned := file.(ownedFile)
	if !isOwned {
		return nil
	}
	info, err := files.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if status, ok := info.Sys().(*syscall.Stat_t); ok {
		if err := target.Chown(int(status.Uid), int(status.Gid)); err != nil {
			return err
		}
	}
	if err := target.Chmod(info.Mode().Perm()); err != nil {
		return err
	}
	// With an ACL the group bits of the mode are its mask, so the mode alone could grant too much.
	acl := make([]byte, maxAttributeBytes)
	if length, err := unix.Getxattr(path, aclAttribute, acl); err == nil {
		return unix.Setxattr(file.Name(), aclAttribute, acl[:length], 0)
	}
	_ = unix.Removexattr(file.Name(), aclAttribute) // It exists only if the directory has a default ACL.
	return nil
}
