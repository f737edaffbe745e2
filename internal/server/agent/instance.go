package agent

import (
	"bytes"
	"fmt"
	"os"
	"syscall"

	"bilberry.dev/bilberry/internal/base/vfs"
)

const bootIDPath = "/proc/sys/kernel/random/boot_id"

// readInstanceID returns a value that a restart of the agent keeps, and that a copy of its spool directory or a disk image does not.
// A reboot changes it too. lockPath is the lock file of the spool directory.
func readInstanceID(files vfs.FS, lockPath string) (string, error) {
	info, err := files.Stat(lockPath)
	if err != nil {
		return "", err
	}
	bootID, _ := os.ReadFile(bootIDPath) // A sandbox may hide it, and the inode still detects a copy of the files.
	instanceID := string(bytes.TrimSpace(bootID))
	if status, hasInode := info.Sys().(*syscall.Stat_t); hasInode {
		instanceID += fmt.Sprintf("/%d/%d", status.Dev, status.Ino)
	}
	return instanceID, nil
}
