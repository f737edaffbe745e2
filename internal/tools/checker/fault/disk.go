package fault

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"syscall"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
)

const (
	diskSize       = 256 << 20
	refillInterval = 10 * time.Millisecond
)

// disk is the file system of one node: a tmpfs of diskSize, or else a plain directory.
type disk struct {
	directory string
	isMounted bool
}

func createDisk(directory string) (*disk, error) {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return nil, err
	}
	err := mountTmpfs(directory, diskSize)
	if errors.Is(err, os.ErrPermission) {
		slog.Warn("the full_disk fault is skipped, because mounting a tmpfs requires root", "directory", directory)
		return &disk{directory: directory}, nil
	}
	return &disk{directory: directory, isMounted: true}, err
}

func (d *disk) removeMount() error {
	if !d.isMounted {
		return nil
	}
	return unmountTmpfs(d.directory)
}

// exhaustSpace takes all free space, and whatever the node frees, until the fault is healed.
func (d *disk) exhaustSpace() (healFunc, error) {
	if !d.isMounted {
		return nil, errNotApplicable
	}
	file, err := os.CreateTemp(d.directory, "filler-")
	if err != nil {
		return nil, err
	}
	block := make([]byte, 1<<20)
	fill := func() (err error) {
		for err == nil {
			_, err = file.Write(block)
		}
		return err
	}
	if err := fill(); !errors.Is(err, syscall.ENOSPC) {
		return nil, errors.Join(err, file.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for contextutil.Sleep(ctx, refillInterval) {
			_ = fill() // It ends with ENOSPC, or once file is closed.
		}
	}()
	return func() error {
		cancel()
		return errors.Join(file.Close(), os.Remove(file.Name()))
	}, nil
}
