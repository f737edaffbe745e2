package adminapi

import (
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/failure"
)

// ImportFormat is the kind of an import's input.
type ImportFormat string

// The formats of an import.
const (
	FormatDatabase ImportFormat = "database"
	FormatDump     ImportFormat = "dump"
)

// DumpMediaType is the Content-Type of a SQL dump.
const DumpMediaType = "application/sql"

// ImportOverride accepts an input that shows a sign of lost data, but may be intact.
type ImportOverride string

// The overrides of an import.
const (
	AllowEmpty        ImportOverride = "empty"
	AllowUnterminated ImportOverride = "unterminated"
	AllowInvalidUTF8  ImportOverride = "invalid_utf8"
	AllowNewRowIDs    ImportOverride = "new_rowids"
	// AllowMissingWAL accepts a database in WAL mode. The command sets it for a file beside which it has found no WAL.
	AllowMissingWAL ImportOverride = "missing_wal"
)

// ParseImportOverrides parses a list that is separated by commas.
func ParseImportOverrides(list string) (overrides []ImportOverride, err error) {
	valid := []ImportOverride{AllowEmpty, AllowUnterminated, AllowInvalidUTF8, AllowNewRowIDs, AllowMissingWAL}
	for name := range strings.FieldsSeq(strings.NewReplacer(",", " ", "-", "_").Replace(list)) {
		if !slices.Contains(valid, ImportOverride(name)) {
			return nil, failure.Errorf(failure.InvalidRequest, "allow has %.100q, expected any of %q", name, valid)
		}
		overrides = append(overrides, ImportOverride(name))
	}
	return overrides, nil
}

// ImportOptions describes an import's input and what to do with it.
type ImportOptions struct {
	Format ImportFormat
	// DryRun checks the input and creates nothing.
	DryRun    bool
	Overrides []ImportOverride
	Settings  TenantSettings
}

// ImportReport describes an input that can be imported.
type ImportReport struct {
	Format    ImportFormat `json:"format"`
	SizeBytes int64        `json:"size_bytes"`
	PageSize  int          `json:"page_size"`
	// TableCount and RowCount leave out SQLite's own tables, and the rows of virtual tables.
	TableCount int   `json:"table_count"`
	RowCount   int64 `json:"row_count"`
	// Changes lists how the tenant differs from an input file. Without any, it has the same bytes.
	Changes []ImportNote `json:"changes"`
	// Differences lists how the tenant may behave differently from the SQLite library that wrote the input.
	Differences []ImportNote `json:"differences"`
}

// ImportNote is one item of an ImportReport. Code is stable; Message is for people.
type ImportNote struct {
	Code    string `json:"code"`
	Message string `json:"message"`
}

// ImportResult is the result of an import. The first release sends no report.
type ImportResult struct {
	TenantStatus
	Report ImportReport `json:"import,omitzero"`
}
