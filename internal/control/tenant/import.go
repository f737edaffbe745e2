package tenant

import (
	"context"
	"errors"
	"io"
	"os"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/importer"
)

// importStep is the number of bytes received between two checks of the free space.
const importStep = 16 << 20

// Import makes a tenant on this node from a SQLite file or a SQL dump. After a dry run the tenant is nil.
func (m *Manager) Import(
	ctx context.Context, name string, input io.Reader, options adminapi.ImportOptions,
) (_ *Tenant, report adminapi.ImportReport, err error) {
	shared := m.host
	if shared.isDraining() {
		return nil, report, shared.newDrainingError(failure.NotOwner)
	}
	if err := checkNameIsFree(ctx, shared.Store, NameRequest{Name: name, MayReuse: true}); err != nil {
		return nil, report, err
	}
	// The upload and its checks are no task, so they delay neither the node's recovery nor its drain.
	upload := shared.newTemporaryPath()
	defer shared.removeTemporaryFile(upload)
	if err := receiveFile(shared, upload, input); err != nil {
		return nil, report, err
	}
	report, err = importer.PrepareDatabase(ctx, upload, options.Format, importer.Options{
		FS: shared.FS, MemoryBytes: shared.Config.SQLMemoryLimit, CheckDiskSpace: shared.admission.checkDiskSpace,
	})
	if err != nil || options.DryRun {
		return nil, report, err
	}
	writeFile := func(_ context.Context, path string) (int, error) {
		return report.PageSize, shared.FS.Rename(upload, path)
	}
	tenant, err := createFromFile(ctx, shared, name, manifest.ReasonImport, writeFile)
	if failure.CodeOf(err) == failure.NotOwner {
		// The body is consumed, so only the client can send it to another node.
		err = failure.Errorf(failure.Unavailable, "%w", err)
	}
	return tenant, report, err
}

func receiveFile(shared *host, path string, content io.Reader) error {
	file, err := shared.FS.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	for err == nil {
		if err = shared.admission.checkDiskSpace(importStep); err == nil {
			_, err = io.CopyN(file, content, importStep)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return errors.Join(err, file.Close())
}
