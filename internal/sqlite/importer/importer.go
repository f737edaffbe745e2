// Package importer turns an uploaded SQLite file or SQL dump into a database that fully
// works as a tenant, or refuses it with the cause and the remedy.
package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/base/vfs"
)

// Options holds the resources of an import.
type Options struct {
	FS vfs.FS
	// MemoryBytes bounds SQLite's heap and the length of a dump's statement.
	MemoryBytes int64
	Overrides   []adminapi.ImportOverride
	// LacksNewFunctions is the opposite of engine.Options.AllowsNewFunctions.
	LacksNewFunctions bool
}

// refuseUnlessAllowed returns nil if the options have override.
func (o Options) refuseUnlessAllowed(override adminapi.ImportOverride, format string, arguments ...any) error {
	if slices.Contains(o.Overrides, override) {
		return nil
	}
	return newRefusal("%s; to import it as it is, pass --allow %s (in the API, allow=%[2]s)",
		fmt.Sprintf(format, arguments...), override)
}

// PrepareDatabase replaces the upload at path by the tenant's database file. It creates temporary
// files beside path, and does not fsync. A refusal has the code failure.InvalidRequest.
func PrepareDatabase(
	ctx context.Context, path string, format adminapi.ImportFormat, options Options,
) (adminapi.ImportReport, error) {
	report := adminapi.ImportReport{Format: format, Changes: []adminapi.ImportNote{},
		Differences: []adminapi.ImportNote{}}
	var numberedTables map[rowIDColumn]bool
	if format == adminapi.FormatDump {
		progress.Report(ctx, "load", 0, 0)
		var err error
		if numberedTables, err = convertDump(ctx, path, options); err != nil {
			return report, err
		}
	}
	progress.Report(ctx, "check", 0, 0)
	err := withFile(options.FS, path, func(file vfs.File) error {
		if err := checkHeader(file, options, &report); err != nil {
			return err
		}
		usesMath := false
		err := withConnection(ctx, file, options, func(c *connection) (err error) {
			if err := checkContent(c, &report); err != nil {
				return err
			}
			if usesMath, err = usesMathFunctions(c); err != nil {
				return err
			}
			if format != adminapi.FormatDump {
				return reportColumnDefaults(c, &report)
			}
			if err := reportStoredColumns(c, &report); err != nil {
				return err
			}
			return checkNewRowIDs(c, numberedTables, options, &report)
		})
		if err == nil {
			err = recordMathVersion(file, usesMath, options, &report)
		}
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
	if err := checkIntegrity(c, report); err != nil {
		return err
	}
	differences, err := listDifferences(c, objects)
	if err != nil {
		return err
	}
	report.Differences = append(report.Differences, slices.Concat(differences, unusable)...)
	return countContent(c, report)
}

func countContent(c *connection, report *adminapi.ImportReport) error {
	tables, err := c.queryRows(`SELECT name, type FROM builtin.pragma_table_list
		WHERE schema = 'main' AND type IN ('table', 'virtual') AND name NOT GLOB 'sqlite_*'`)
	if err != nil {
		return newDamageError(err)
	}
	report.TableCount = len(tables)
	for _, table := range tables {
		if table[1] == "virtual" {
			continue
		}
		counts, err := c.queryColumn("SELECT count(*) FROM main." + sqlite3.QuoteIdentifier(table[0]))
		if err != nil {
			return newDamageError(err)
		}
		rowCount, _ := strconv.ParseInt(counts[0], 10, 64) // A count is an integer.
		report.RowCount += rowCount
	}
	return nil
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
