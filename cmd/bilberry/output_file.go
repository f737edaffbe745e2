package main

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"bilberry.dev/bilberry/internal/base/failure"
)

// checkOutputPath requires a file name in an existing directory.
// It refuses to replace an existing file unless force is set.
func checkOutputPath(path string, force bool) error {
	if path == "" || path == "-" {
		return newUsageError("--output must name a file; a database is not written to standard output")
	}
	if _, err := os.Stat(filepath.Dir(path) + "/"); err != nil {
		return newUsageError("cannot create the output file %s: %w", path, err)
	}
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return failure.Errorf(failure.Conflict, "output %s exists and is not a regular file", path)
	case !force:
		return failure.Errorf(failure.Conflict, "output file %s already exists; pass --force to replace it", path)
	}
	return nil
}

// checkDatabaseOutputPath is checkOutputPath for a SQLite file. It also refuses a path with a
// journal beside it, because SQLite would apply that journal to the new file, and a database
// in use, because its application would write such a journal later.
func checkDatabaseOutputPath(path string, force bool) error {
	if journal := findJournal(path); journal != "" {
		return failure.Errorf(failure.Conflict, "%s exists and SQLite would apply it to the output; remove it or choose another path", journal)
	}
	if err := checkOutputPath(path, force); err != nil {
		return err
	}
	switch isOpen, err := isInUse(path); {
	case err != nil:
		return failure.Errorf(failure.Conflict,
			"cannot tell whether another process has %s open (%w); run as its owner, remove it or choose another path", path, err)
	case isOpen:
		return failure.Errorf(failure.Conflict,
			"another process has %s open, and its next write would damage the output; stop it or choose another path. "+
				"If that is only `bilberry agent`, write another path and rename it to this one", path)
	}
	return nil
}

// findJournal returns the path of a WAL or rollback journal that SQLite would apply to a database, or "".
func findJournal(databasePath string) string {
	if target, err := filepath.EvalSymlinks(databasePath); err == nil {
		databasePath = target
	}
	for _, path := range []string{databasePath + "-wal", databasePath + "-journal"} {
		if info, err := os.Stat(path); err == nil && info.Size() > 0 && !hasZeroedHeader(path) {
			return path
		}
	}
	return ""
}

// hasZeroedHeader recognises an inactive journal: journal_mode=PERSIST commits by zeroing its header.
func hasZeroedHeader(journalPath string) bool {
	const headerSize = 28
	file, err := os.Open(journalPath)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	header, err := io.ReadAll(io.LimitReader(file, headerSize))
	return err == nil && len(bytes.Trim(header, "\x00")) == 0
}
