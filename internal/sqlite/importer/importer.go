// Package importer turns an uploaded SQLite file or SQL dump into a database that fully
// works as a tenant, or refuses it with the cause and the remedy.
package importer

import (
	"context"
	"errors"
	"fmt"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/base/vfs"
)

// Options holds the resources of an import.
type Options struct {
	FS vfs.FS
	// MemoryBytes bounds SQLite's heap and the length of a dump's statement.
	MemoryBytes int64
}

// PrepareDatabase replaces the upload at path by the tenant's database file. It creates temporary
// files beside path, and does not fsync. A refusal has the code failure.InvalidRequest.
func PrepareDatabase(
	ctx context.Context, path string, format adminapi.ImportFormat, options Options,
) (adminapi.ImportReport, error) {
	report := adminapi.ImportReport{Format: format, Changes: []adminapi.ImportNote{}}
	if format == adminapi.FormatDump {
		progress.Report(ctx, "load", 0, 0)
		if err := convertDump(ctx, path, options); err != nil {
			return report, err
		}
	}
	progress.Report(ctx, "check", 0, 0)
	err := withFile(options.FS, path, func(file vfs.File) error {
		if err := checkHeader(file, &report); err != nil {
			return err
		}
		err := withConnection(ctx, file, options, func(c *connection) error { return checkContent(c, &report) })
		if err == nil {
			report.SizeBytes, err = file.Size()
		}
		return err
	})
	return report, err
}

func checkContent(c *connection, report *adminapi.ImportReport) error {
	objects, err := listObjects(c)
	if err != nil {
		return explainSchemaError(c, err)
	}
	// Features come first: without a collation or function, the integrity check cannot run.
	unusable, err := checkFeatures(c, objects)
	if err != nil {
		return err
	}
	rebuilt, err := checkIntegrity(c)
	if err != nil {
		return err
	}
	report.Differences, err = listDifferences(c, objects)
	report.Changes = append(report.Changes, rebuilt...)
	report.Differences = append(report.Differences, unusable...)
	return err
}

func withFile(files vfs.FS, path string, use func(vfs.File) error) error {
	file, err := files.OpenFile(path, readWriteFlags)
	if err != nil {
		return err
	}
	return errors.Join(use(file), file.Close())
}

func newNote(code, format string, arguments ...any) adminapi.ImportNote {
	return adminapi.ImportNote{Code: code, Message: fmt.Sprintf(format, arguments...)}
}
