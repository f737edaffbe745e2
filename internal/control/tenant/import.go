package tenant

import (
	"context"
	"errors"
	"io"
	"os"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/resource"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/control/action"
	"bilberry.dev/bilberry/internal/control/admission"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/sqlite/importer"
)

const (
	receiveBufferBytes = 256 << 10
	writebackStepBytes = 4 << 20
)

// Import makes a tenant on this node from a SQLite file or a SQL dump. After a dry run the tenant is nil.
func (m *Manager) Import(
	ctx context.Context, name string, input io.Reader, options adminapi.ImportOptions,
) (_ *Tenant, report adminapi.ImportReport, err error) {
	shared := m.host
	if shared.isDraining() {
		return nil, report, action.NewDrainingError(failure.NotOwner, shared.Config.NodeID)
	}
	if err := shared.checkSettings(options.Settings); err != nil {
		return nil, report, err
	}
	if err := checkNameIsFree(ctx, shared, nameRequest{Name: name, MayReuse: true}); err != nil {
		return nil, report, err
	}
	// The upload and its checks are no task, so they delay neither the node's recovery nor its drain.
	upload := shared.newTemporaryFile(creationShare, resource.Normal)
	defer upload.remove()
	if err := receiveFile(upload, input); err != nil {
		return nil, report, err
	}
	report, err = prepareUpload(ctx, shared, upload, options)
	if err == nil {
		var limits manifest.Limits
		applyLimits(&limits, options.Settings, 0)
		err = limits.CheckGrowth(name, 0, report.SizeBytes, false)
	}
	if err != nil || options.DryRun {
		return nil, report, err
	}
	tenant, err := createFromFile(ctx, upload, name, manifest.ReasonImport, report.PageSize, options.Settings)
	if failure.CodeOf(err) == failure.NotOwner {
		// The body is consumed, so only the client can send it to another node.
		err = failure.Errorf(failure.Unavailable, "%w", err)
	}
	return tenant, report, err
}

// prepareUpload waits until the importer's SQLite connection has its memory, because a refusal would waste the upload.
func prepareUpload(ctx context.Context, shared *host, upload *temporaryFile, options adminapi.ImportOptions) (adminapi.ImportReport, error) {
	memory, heapBytes := shared.Resources.Memory, shared.Config.SQLMemoryLimit
	info, err := upload.files.Stat(upload.path)
	if err != nil {
		return adminapi.ImportReport{}, err
	}
	amount := computeImportReservation(options.Format, info.Size(), heapBytes, memory.GetUsage().Capacity)
	reservation, err := admission.WaitForReservation(ctx, memory, creationShare, amount)
	if err != nil {
		return adminapi.ImportReport{}, err
	}
	defer reservation.Release()
	return importer.PrepareDatabase(ctx, upload.path, options.Format, importer.Options{
		FS: upload.files, MemoryBytes: heapBytes, Overrides: options.Overrides, LacksNewFunctions: !shared.isUpgraded(),
	})
}

// computeImportReservation returns the most memory that an import can use. An owner gets at most half of
// capacity, so an import that may need over a quarter reserves just enough to exclude a second one.
func computeImportReservation(format adminapi.ImportFormat, uploadBytes, heapBytes, capacity int64) int64 {
	const statementCopyCount = 4 // the scanner's buffer, and the texts that the loader keeps and compiles
	if format == adminapi.FormatDump {
		heapBytes += statementCopyCount * min(uploadBytes, heapBytes)
	}
	return min(heapBytes, capacity/4+1)
}

func receiveFile(upload *temporaryFile, content io.Reader) error {
	file, err := upload.files.OpenFile(upload.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return upload.host.markNewFileError(err)
	}
	// Writeback overlaps the upload, so that the fsync of the installation finds little to do.
	buffer := make([]byte, receiveBufferBytes)
	for offset, count := int64(0), int64(writebackStepBytes); count == writebackStepBytes && err == nil; offset += count {
		if count, err = io.CopyBuffer(file, io.LimitReader(content, writebackStepBytes), buffer); err == nil && count > 0 {
			err = vfs.IgnoreUnsupported(file.Writeback(vfs.NoWait, offset, count))
		}
	}
	return errors.Join(err, file.Close())
}
