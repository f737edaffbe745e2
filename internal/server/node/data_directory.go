package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/tenant"
)

const (
	identityFileName = "identity"
	identityFormat   = "bilberry data directory, version 1, node %s\n"
)

// prepareDataDirectory locks directory for this process until the result is
// closed, and removes the temporary files of earlier processes.
func prepareDataDirectory(files vfs.FS, directory, nodeID string) (io.Closer, error) {
	if err := vfs.CreateDirectory(files, filepath.Join(directory, tenant.TenantsDirectory)); err != nil {
		return nil, fmt.Errorf("create data_dir: %w", err)
	}
	identity, err := files.OpenFile(filepath.Join(directory, identityFileName), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	temporary := filepath.Join(directory, tenant.TemporaryDirectory)
	if err = claimIdentity(identity, fmt.Sprintf(identityFormat, nodeID)); err == nil {
		err = errors.Join(files.RemoveAll(temporary), vfs.CreateDirectory(files, temporary))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("data_dir %s: %w", directory, err), identity.Close())
	}
	return identity, nil
}

func claimIdentity(file vfs.File, expected string) error {
	if err := file.TryLock(); err != nil {
		return fmt.Errorf("another process uses it: %w", err)
	}
	content, err := io.ReadAll(file)
	switch {
	case err != nil || string(content) == expected:
		return err
	case len(content) > 0:
		return fmt.Errorf("its identity is %.200q, expected %q", content, expected)
	}
	_, err = io.WriteString(file, expected)
	return errors.Join(err, file.Sync())
}
