package importer

import (
	"context"
	"io"
	"path/filepath"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// CheckPages runs the checks of PrepareDatabase on a state that another SQLite library has written. It
// changes nothing, so it refuses a state whose indexes need a rebuild. It creates temporary files in directory.
func CheckPages(ctx context.Context, pages chain.PageSource, directory string, options Options) (adminapi.ImportReport, error) {
	progress.Report(ctx, "check", 0, 0)
	file := &pageFile{ctx: ctx, pages: pages, directory: directory}
	report := adminapi.ImportReport{
		Format: adminapi.FormatDatabase, SizeBytes: file.getSize(), PageSize: pages.PageSize(),
		Changes: []adminapi.ImportNote{}, Differences: []adminapi.ImportNote{},
	}
	return report, file.runChecks(options, func(c *connection) error {
		if err := checkContent(c, &report); err != nil {
			return err
		}
		return reportColumnDefaults(c, &report)
	})
}

// CheckDialect is the part of CheckPages that depends on the library. It reads only
// the schema, unless that has an index whose content depends on an expression or a collation.
func CheckDialect(ctx context.Context, pages chain.PageSource, directory string, options Options) error {
	file := &pageFile{ctx: ctx, pages: pages, directory: directory}
	return file.runChecks(options, func(c *connection) error {
		objects, err := listObjects(c)
		if err != nil {
			return explainSchemaError(c, err)
		}
		if _, err := checkFeatures(c, objects); err != nil {
			return err
		}
		if indexes, err := c.queryColumn(engine.ComputedIndexesQuery + " UNION " + engine.CollatedIndexesQuery); err != nil {
			return newDamageError(err)
		} else if len(indexes) == 0 {
			return nil
		}
		progress.Report(ctx, "check", 0, 0)
		return checkIntegrity(c, &adminapi.ImportReport{})
	})
}

// pageFile presents pages as a read-only database file. It has only the methods that a connection calls.
type pageFile struct {
	vfs.File
	ctx       context.Context
	pages     chain.PageSource
	directory string
}

func (f *pageFile) runChecks(options Options, check func(*connection) error) error {
	header, err := readPrefix(f)
	if err == nil {
		err = validateHeader(header)
	}
	if err != nil {
		return err
	}
	return withConnection(f.ctx, f, options, check)
}

func (f *pageFile) getSize() int64 {
	return int64(f.pages.Position().PageCount) * int64(f.pages.PageSize())
}

func (f *pageFile) Name() string         { return filepath.Join(f.directory, databaseName) }
func (f *pageFile) Size() (int64, error) { return f.getSize(), nil }

func (f *pageFile) ReadAt(data []byte, offset int64) (count int, err error) {
	pageSize, end := int64(f.pages.PageSize()), min(offset+int64(len(data)), f.getSize())
	if offset >= end {
		return 0, io.EOF
	}
	firstPage, skippedBytes := uint32(offset/pageSize)+1, offset%pageSize
	if count = int(end - offset); skippedBytes == 0 && end%pageSize == 0 {
		err = f.pages.ReadPages(f.ctx, firstPage, data[:count])
	} else {
		buffer := make([]byte, (skippedBytes+int64(count)+pageSize-1)/pageSize*pageSize)
		err = f.pages.ReadPages(f.ctx, firstPage, buffer)
		copy(data, buffer[skippedBytes:])
	}
	if err != nil {
		return 0, err
	} else if count < len(data) {
		return count, io.EOF
	}
	return count, nil
}

// WriteAt is reached only by the rebuild of indexes.
func (f *pageFile) WriteAt([]byte, int64) (int, error) { return 0, newRebuildError() }
func (f *pageFile) Truncate(int64) error               { return newRebuildError() }

func newRebuildError() error {
	return newRefusal("an index disagrees with its table when this service evaluates the indexed expressions; " +
		"drop the indexes on expressions and the partial ones, or import a download of the database, which rebuilds them")
}
