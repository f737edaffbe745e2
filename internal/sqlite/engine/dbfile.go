package engine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/util/ioutil"
	"github.com/ncruces/go-sqlite3/vfs/readervfs"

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

// ValidateFile checks, without changing it, that the file at path is a complete
// SQLite database with intact b-trees. A file that is not gives failure.InvalidRequest.
func ValidateFile(ctx context.Context, files vfs.FS, path string) (pageSize int, err error) {
	file, err := vfs.Open(files, path)
	if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	size, err := file.Size()
	if err != nil {
		return 0, err
	}
	if pageSize, err = validateHeader(file, size); err == nil {
		err = runQuickCheck(ctx, io.NewSectionReader(rollbackModeReader{file}, 0, size))
	}
	if ctx.Err() != nil {
		return 0, context.Cause(ctx)
	}
	if err != nil {
		return 0, failure.Errorf(failure.InvalidRequest, "the file is not a valid SQLite database: %w", convertError(err))
	}
	return pageSize, nil
}

func validateHeader(file io.ReaderAt, size int64) (pageSize int, err error) {
	var header [headerSize]byte
	if _, err := file.ReadAt(header[:], 0); err != nil || string(header[:len(chain.SQLiteMagic)]) != chain.SQLiteMagic {
		return 0, errors.New("it does not start with a SQLite header")
	}
	if pageSize = chain.DecodePageSize(header[:]); !chain.IsValidPageSize(pageSize) {
		return 0, fmt.Errorf("its page size is %d", pageSize)
	}
	if size%int64(pageSize) != 0 {
		return 0, fmt.Errorf("its size of %d bytes is not a multiple of its page size %d", size, pageSize)
	}
	if version := max(header[formatVersionsOffset], header[formatVersionsOffset+1]); version > 2 {
		return 0, fmt.Errorf("its file format version is %d", version)
	}
	return pageSize, nil
}

func runQuickCheck(ctx context.Context, content *io.SectionReader) (err error) {
	defer func() {
		if recovered := recover(); recovered != nil {
			err = convertPanic(recovered, Limits{}.applyDefaults())
		}
	}()
	name := "import-" + strconv.FormatUint(fileSystemCount.Add(1), 10)
	readervfs.Create(name, ioutil.NewSizeReaderAt(content))
	defer readervfs.Delete(name)
	sqlite, err := sqlite3.OpenContext(ctx, "file:"+name+"?vfs=reader")
	if err != nil {
		return err
	}
	defer func() { _ = sqlite.Close() }()
	sqlite.SetInterrupt(ctx)
	if err := configureDialect(sqlite); err != nil {
		return err
	}
	statement, _, err := sqlite.Prepare("PRAGMA quick_check(1)")
	if err != nil {
		return err
	}
	defer func() { _ = statement.Close() }()
	if statement.Step() && statement.ColumnText(0) != "ok" {
		return fmt.Errorf("quick_check reports %q", statement.ColumnText(0))
	}
	return statement.Err()
}

// rollbackModeReader presents a WAL-mode database file as a rollback-journal one.
type rollbackModeReader struct{ file io.ReaderAt }

func (r rollbackModeReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.file.ReadAt(buffer, offset)
	if offset == 0 && count >= headerSize {
		copy(buffer[formatVersionsOffset:], rollbackFormatVersions[:])
	}
	return count, err
}
