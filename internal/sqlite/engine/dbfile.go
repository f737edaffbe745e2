package engine

import (
	"errors"
	"fmt"
	"os"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
)

// ValidateFileOptions returns failure.InvalidRequest unless CreateFile accepts pageSize and autoVacuum.
func ValidateFileOptions(pageSize, autoVacuum int) error {
	if !chain.IsValidPageSize(pageSize) {
		return failure.Errorf(failure.InvalidRequest, "page_size is %d, expected a power of two from 512 to 65536", pageSize)
	}
	if autoVacuum < 0 || autoVacuum > 2 {
		return failure.Errorf(failure.InvalidRequest, "auto_vacuum is %d, expected 0 (none), 1 (full) or 2 (incremental)", autoVacuum)
	}
	return nil
}

// CreateFile writes an empty database to path, which must be absent or empty. It does not fsync.
func CreateFile(files vfs.FS, path string, pageSize, autoVacuum int) error {
	if err := ValidateFileOptions(pageSize, autoVacuum); err != nil {
		return err
	}
	if info, err := files.Stat(path); err == nil && info.Size() > 0 {
		return fmt.Errorf("create database %s: %w", path, os.ErrExist)
	}
	content, err := buildEmptyDatabase(pageSize, autoVacuum)
	if err == nil {
		err = vfs.WriteFile(files, path, content)
	}
	if err != nil {
		return fmt.Errorf("create database %s: %w", path, err)
	}
	return nil
}

// ConfigureStandalone gives a connection outside any Database the modules, functions and options of a tenant.
// hasNewFunctions selects RoundedMath and the extensions, whose aggregates may keep memoryBytes/2.
func ConfigureStandalone(sqlite *sqlite3.Conn, hasNewFunctions bool, memoryBytes int64) (err error) {
	mathVersion, chargedBytes := LegacyMath, int64(0)
	if hasNewFunctions {
		mathVersion = RoundedMath
		err = registerExtensions(sqlite, func(byteCount int64) (isCharged bool) {
			if isCharged = chargedBytes+byteCount <= memoryBytes/2; isCharged {
				chargedBytes += byteCount
			}
			return isCharged
		})
	}
	computeTxid := func(call sqlite3.Context, _ ...sqlite3.Value) { call.ResultInt64(0) }
	return errors.Join(err, configureDialect(sqlite, &mathVersion), sqlite.CreateFunction("bilberry_txid", 0, sqlite3.INNOCUOUS, computeTxid))
}
