package datadir

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/localcopy"
)

const (
	identityFileName = "identity"
	identityPrefix   = "bilberry data directory, version "
	identityFormat   = identityPrefix + "1, node %s\n"
)

// Prepare locks directory for this process until the result is
// closed, and removes the temporary files of earlier processes.
func Prepare(files vfs.FS, settings config.Config) (io.Closer, error) {
	directory := settings.DataDir
	if err := vfs.CreateDirectory(files, filepath.Join(directory, localcopy.TenantsDirectory)); err != nil {
		return nil, fmt.Errorf("create data_dir: %w", err)
	}
	identity, err := files.OpenFile(filepath.Join(directory, identityFileName), os.O_RDWR|os.O_CREATE)
	if err != nil {
		return nil, err
	}
	temporary := filepath.Join(directory, localcopy.TemporaryDirectory)
	if err = claimIdentity(files, identity, settings); err == nil {
		err = errors.Join(files.RemoveAll(temporary), vfs.CreateDirectory(files, temporary))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("data_dir %s: %w", directory, err), identity.Close())
	}
	return identity, nil
}

// claimIdentity locks file, and writes it if the directory is new or is proved to be this node's.
func claimIdentity(files vfs.FS, file vfs.File, settings config.Config) error {
	if err := file.TryLock(); err != nil {
		return fmt.Errorf("another process uses it: %w", err)
	}
	expected := fmt.Sprintf(identityFormat, settings.NodeID)
	content, err := io.ReadAll(file)
	if err == nil && string(content) != expected {
		err = checkIdentityReplaceable(files, settings, content, expected)
	}
	if err != nil {
		return err
	}
	// The expected content is written too, because it may be what a failed fsync left in the page cache.
	_, err = file.WriteAt([]byte(expected), 0)
	return errors.Join(err, file.Truncate(int64(len(expected))), file.Sync())
}

func checkIdentityReplaceable(files vfs.FS, settings config.Config, content []byte, expected string) error {
	// The identity has no checksum, and the binding has one.
	binding, err := LoadBinding(files, settings)
	if err != nil {
		return err
	}
	if boundID := binding.GetState().NodeID; boundID != "" && boundID != settings.NodeID {
		return fmt.Errorf("it belongs to node %q, expected %q", boundID, settings.NodeID)
	} else if isLaterVersion(content) || boundID == "" && !isTornWrite(content, expected) {
		return fmt.Errorf("its identity is %.200q, expected %q", content, expected)
	}
	return nil
}

// isTornWrite reports whether a power loss during the first write of expected can leave content.
func isTornWrite(content []byte, expected string) bool {
	return strings.HasPrefix(expected, strings.TrimRight(string(content), "\x00"))
}

func isLaterVersion(content []byte) bool {
	var version int
	_, err := fmt.Sscanf(string(content), identityPrefix+"%d,", &version)
	return err == nil && version > 1
}
