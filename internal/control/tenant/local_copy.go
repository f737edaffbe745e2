package tenant

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/lifecycle"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// creationMarker is a file in a tenant's directory that holds its name until its manifest exists.
const creationMarker = "creating"

// localCopy is what this node stores of one tenant: its directory and its log records.
type localCopy struct {
	host   *host
	id     chain.TenantID
	notify func(context.Context, lifecycle.Event, handlers) error
}

func (c *localCopy) getDirectory() string {
	return filepath.Join(c.host.Config.DataDir, TenantsDirectory, c.id.String())
}

func (c *localCopy) getPath(name string) string { return filepath.Join(c.getDirectory(), name) }

func (c *localCopy) getLog() *nodelog.TenantLog { return c.host.Log.OpenTenant(c.id) }

// openPages opens the files at their checkpoint, for reading and replaying.
func (c *localCopy) openPages() (*pagestore.Store, error) {
	return pagestore.Open(c.getDirectory(), pagestore.Options{FS: c.host.FS, Budget: c.host.pageBudget})
}

func (c *localCopy) createDirectory() error { return vfs.CreateDirectory(c.host.FS, c.getDirectory()) }

// deleteFiles removes the database first: without the creation marker, nothing would allow a second attempt.
func (c *localCopy) deleteFiles() error {
	if err := c.removeDurably(pagestore.DatabaseFileName); err != nil {
		return err
	}
	return c.host.FS.RemoveAll(c.getDirectory())
}

// findState returns CopyAbsent only if the file system states that there is no database file.
func (c *localCopy) findState() lifecycle.LocalCopy {
	if c.isDatabaseAbsent() && c.getLog().Size() == 0 {
		return lifecycle.CopyAbsent
	}
	return lifecycle.CopyPartial
}

func (c *localCopy) isDatabaseAbsent() bool {
	_, err := c.host.FS.Stat(c.getPath(pagestore.DatabaseFileName))
	return errors.Is(err, fs.ErrNotExist)
}

// inspectFiles removes the snapshot views that a crash left behind, and compares the files with head.
func (c *localCopy) inspectFiles(ctx context.Context, current *manifest.Manifest, head chain.Position) lifecycle.LocalCopy {
	pages, err := c.openPages()
	if err != nil {
		return c.findState()
	}
	position, obsoleteViews := pages.Position(), slices.DeleteFunc(pages.SnapshotViewNames(), current.IsSnapshotPending)
	err = pages.Close()
	for _, name := range obsoleteViews {
		err = errors.Join(err, c.removeView(ctx, name))
	}
	if err != nil {
		slog.Warn("removing an obsolete snapshot view failed", "tenant", current.Name, "error", err)
	}
	if position == head {
		return lifecycle.CopyComplete
	}
	return lifecycle.CopyPartial
}

// setAsideFiles moves the database file, which is at txid, to SalvagedDirectory.
func (c *localCopy) setAsideFiles(txid chain.Txid) error {
	path, err := c.prepareSalvagePath(txid)
	if err != nil {
		return err
	}
	return errors.Join(c.host.FS.Rename(c.getPath(pagestore.DatabaseFileName), path), c.host.FS.Sync(filepath.Dir(path)))
}

// prepareSalvagePath returns, and logs, a new path in SalvagedDirectory for a database at txid.
func (c *localCopy) prepareSalvagePath(txid chain.Txid) (string, error) {
	return c.prepareSalvagePathWithSuffix(txid, strings.ToLower(rand.Text()[:8]))
}

func (c *localCopy) prepareSalvagePathWithSuffix(txid chain.Txid, suffix string) (string, error) {
	directory := filepath.Join(c.host.Config.DataDir, SalvagedDirectory)
	path := filepath.Join(directory, fmt.Sprintf("%s-%d-%s.sqlite", c.id, txid, suffix))
	if err := vfs.CreateDirectory(c.host.FS, directory); err != nil {
		return "", err
	}
	slog.Error("a database file holds a state that the backup lacks, and is set aside",
		"tenant_id", c.id, "txid", txid, "path", path)
	return path, nil
}

func (c *localCopy) writeCreationMarker(name string) error {
	if err := c.createDirectory(); err != nil {
		return err
	}
	return vfs.ReplaceFile(c.host.FS, c.getPath(creationMarker), func(file vfs.File) error {
		_, err := io.WriteString(file, name)
		return err
	})
}

// removeCreationMarker is durable: a marker that returned after a power loss would state that the creation is unfinished.
func (c *localCopy) removeCreationMarker() error { return c.removeDurably(creationMarker) }

func (c *localCopy) removeDurably(name string) error {
	if err := c.host.FS.Remove(c.getPath(name)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return c.host.FS.Sync(c.getDirectory())
}

// isCreationUnfinished reports whether the marker exists and nothing contradicts it. It may be outdated:
// the disk may be an old image, or another node may have claimed the tenant and finished its creation.
func (c *localCopy) isCreationUnfinished(ctx context.Context) (bool, error) {
	name, err := vfs.ReadFile(c.host.FS, c.getPath(creationMarker))
	if errors.Is(err, fs.ErrNotExist) || len(c.host.Stream.Tail(c.id).Pieces) > 0 || c.getLog().Size() > 0 {
		return false, nil
	}
	if err != nil || catalog.ValidateName(string(name)) != nil {
		return err == nil, err // An earlier release wrote an empty marker.
	}
	bound, err := catalog.ResolveName(ctx, c.host.Store, string(name))
	if failure.CodeOf(err) == failure.TenantNotFound {
		return true, nil
	}
	return err == nil && bound != c.id, err
}

// mayOwnCreatedTenant reports whether the tenant is attached to this node's stream and has changed its owner,
// committed or stored an object. A creation that was interrupted before its manifest has done none of these.
func (c *localCopy) mayOwnCreatedTenant(ctx context.Context) (bool, error) {
	tail := c.host.Stream.Tail(c.id)
	if !tail.Attached || tail.OwnershipEpoch > firstOwnershipEpoch || len(tail.Pieces) > 0 {
		return tail.Attached, nil
	}
	for object, err := range c.host.Store.List(ctx, c.id.KeyPrefix(), "") {
		if err != nil || !strings.HasPrefix(object.Key, catalog.ManifestKey(c.id)+".") {
			return err == nil, err
		}
	}
	return false, nil
}

// leaveStream detaches a tenant that is not loaded.
func (c *localCopy) leaveStream(ctx context.Context) error {
	if !c.host.Stream.Tail(c.id).Attached && c.getLog().OwnershipEpoch() == 0 {
		return nil
	}
	if err := c.host.Stream.Flush(ctx, c.id); err != nil {
		return err
	}
	tail := c.host.Stream.Tail(c.id)
	if !tail.Attached {
		return nil
	}
	_, err := c.getLog().Detach(tail.OwnershipEpoch, tail.Head)
	return err
}
