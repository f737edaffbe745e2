package agent

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/agent/spool"
)

const (
	pageHashesName = "page-hashes"
	undoLogName    = "page-hashes-undo"
)

// listSpoolDirectory separates the names that the agent creates in f.directory from all others.
func (f *follower) listSpoolDirectory() (ownNames, foreignNames []string, _ error) {
	entries, err := f.agent.options.FS.ReadDir(f.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	for _, entry := range entries {
		name := entry.Name()
		isTemporary := strings.HasPrefix(name, "."+bindingName)
		if entry.Type().IsRegular() && (name == bindingName || name == pageHashesName || name == undoLogName || isTemporary || spool.IsSegmentName(name)) {
			ownNames = append(ownNames, name)
		} else {
			foreignNames = append(foreignNames, name)
		}
	}
	return ownNames, foreignNames, err
}

// checkSpoolDirectoryUnused refuses a directory without a binding that has files of another program.
func (f *follower) checkSpoolDirectoryUnused() error {
	ownNames, foreignNames, err := f.listSpoolDirectory()
	if slices.Contains(ownNames, bindingName) {
		foreignNames = append(foreignNames, bindingName)
	}
	if err != nil || len(foreignNames) == 0 {
		return err
	}
	return failure.Errorf(failure.InvalidRequest, "its spool would be %s, which has the file %q that the agent did not create; "+
		"pass a dedicated --spool-directory", f.directory, foreignNames[0])
}

// removeSpoolFiles removes the files that the agent has created, and f.directory unless it has others.
func (f *follower) removeSpoolFiles() error {
	ownNames, foreignNames, err := f.listSpoolDirectory()
	// The binding goes last, so that an interrupted removal leaves a directory that is known to be a spool.
	if index := slices.Index(ownNames, bindingName); index >= 0 {
		ownNames = append(slices.Delete(ownNames, index, index+1), bindingName)
	}
	if len(foreignNames) == 0 {
		ownNames = append(ownNames, "")
	}
	for _, name := range ownNames {
		if err == nil {
			err = f.agent.options.FS.Remove(filepath.Join(f.directory, name))
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// describeSpoolFiles names what an operator removes to discard the spool.
func (f *follower) describeSpoolFiles() string {
	if _, foreignNames, err := f.listSpoolDirectory(); err == nil && len(foreignNames) == 0 {
		return f.directory
	}
	return fmt.Sprintf("%s, %s, %s and *.spool from %s", bindingName, pageHashesName, undoLogName, f.directory)
}
