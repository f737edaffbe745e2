package adminapi

// ImportFormat is the kind of an import's input.
type ImportFormat string

// The formats of an import.
const (
	FormatDatabase ImportFormat = "database"
	FormatDump     ImportFormat = "dump"
)

// DumpMediaType is the Content-Type of a SQL dump.
const DumpMediaType = "application/sql"

// ImportOptions describes an import's input and what to do with it.
type ImportOptions struct {
	Format ImportFormat
	// DryRun checks the input and creates nothing.
	DryRun bool
}

// ImportReport describes an input that can be imported.
type ImportReport struct {
	Format    ImportFormat `json:"format"`
	SizeBytes int64        `json:"size_bytes"`
	PageSize  int          `json:"page_size"`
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
