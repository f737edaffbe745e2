package agent

import (
	"context"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/sqlite/walreader"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// listingInterval is the time between two listings of the directory. Events announce new files at once.
const listingInterval = time.Minute

const (
	// descriptorsPerFile are the database, its WAL and its wal-index.
	descriptorsPerFile = 3
	// Half of the descriptor limit, up to maxReservedDescriptorCount, is for sockets, spools and listings.
	maxReservedDescriptorCount = 512
)

// Directory selects the files that FollowDirectory follows.
type Directory struct {
	Path string
	// Pattern is a filepath.Match pattern for the names of files directly in Path.
	Pattern string
	// NamePrefix starts the name of each tenant.
	NamePrefix string
}

func (d Directory) validate() error {
	if _, err := filepath.Match(d.Pattern, ""); err != nil || d.Pattern == "" || strings.Contains(d.Pattern, "/") {
		return failure.Errorf(failure.InvalidRequest, "the pattern is %q, expected a glob for file names without '/', such as *.db", d.Pattern)
	}
	if err := catalog.ValidateName(d.NamePrefix + "x"); err != nil {
		return failure.Errorf(failure.InvalidRequest, "the name prefix %q cannot start a tenant name", d.NamePrefix)
	}
	if info, err := os.Stat(d.Path); err != nil {
		return failure.Errorf(failure.InvalidRequest, "open the directory of the databases: %w", err)
	} else if !info.IsDir() {
		return failure.Errorf(failure.InvalidRequest, "%s is not a directory; `bilberry tenant import --follow` follows one file", d.Path)
	}
	return nil
}

func (d Directory) matches(fileName string) bool {
	isMatch, _ := filepath.Match(d.Pattern, fileName) // The pattern is valid.
	return isMatch && !walreader.IsSidecar(fileName)
}

// discovery starts a follower for each matching file.
type discovery struct {
	*Agent
	directory    Directory
	running      sync.WaitGroup
	wake         contextutil.Signal
	maxFileCount int
	// listingProblem is the last warning about the directory, or "".
	listingProblem string

	namesMutex sync.Mutex
	// changedNames has "" if the directory must be listed.
	changedNames map[string]bool
}

// FollowDirectory follows each matching file, also those that appear later, until ctx ends.
// A file that cannot be followed is logged, and tried again.
func (a *Agent) FollowDirectory(ctx context.Context, directory Directory) (err error) {
	if err = directory.validate(); err != nil {
		return err
	}
	if directory.Path, err = filepath.Abs(directory.Path); err != nil {
		return err
	}
	d := &discovery{Agent: a, directory: directory, wake: contextutil.NewSignal(), changedNames: map[string]bool{}}
	var limit unix.Rlimit
	if err = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	descriptorCount := int(min(limit.Cur, math.MaxInt32))
	d.maxFileCount = (descriptorCount - min(descriptorCount/2, maxReservedDescriptorCount)) / descriptorsPerFile
	if err = a.watcher.WatchListing(directory.Path, d.noteChange); err != nil {
		return err
	}
	return a.run(ctx, d.run)
}

func (d *discovery) noteChange(fileName string) {
	d.namesMutex.Lock()
	defer d.namesMutex.Unlock()
	if fileName == "" || d.directory.matches(fileName) {
		d.changedNames[fileName] = true
		d.wake.Notify()
	}
}

func (d *discovery) run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer d.running.Wait()
	defer cancel()
	if err := d.resumeSpools(ctx); err != nil {
		return err
	}
	listings := time.NewTicker(listingInterval)
	defer listings.Stop()
	for d.noteChange(""); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-listings.C:
			d.noteChange("")
		case <-d.wake:
		}
		d.namesMutex.Lock()
		names := d.changedNames
		d.changedNames = map[string]bool{}
		d.namesMutex.Unlock()
		for fileName := range names {
			if fileName != "" {
				d.addFile(ctx, fileName, true)
			} else if err := d.listDirectory(ctx); err != nil {
				d.logListingProblem(err.Error())
				listings.Reset(maxCallRetryDelay)
			} else {
				listings.Reset(listingInterval)
			}
		}
	}
}

// resumeSpools gives each name to the file that had it, and delivers the commits of files that were removed meanwhile.
func (d *discovery) resumeSpools(ctx context.Context) error {
	entries, err := d.options.FS.ReadDir(d.options.SpoolDirectory)
	for _, entry := range entries {
		var stored binding
		// A follower reports a binding that cannot be read.
		if readJSON(d.options.FS, filepath.Join(d.options.SpoolDirectory, entry.Name(), bindingName), &stored) == nil {
			if fileName := filepath.Base(stored.Path); d.directory.matches(fileName) && d.getTenantName(fileName) == entry.Name() {
				d.addFile(ctx, fileName, false)
			}
		}
	}
	return err
}

// logListingProblem logs problem unless that is empty or a repetition.
func (d *discovery) logListingProblem(problem string) {
	if problem != "" && problem != d.listingProblem {
		d.options.Logger.Warn("found no file to back up", "directory", d.directory.Path, "pattern", d.directory.Pattern, "cause", problem)
	}
	d.listingProblem = problem
}

// listDirectory also watches the directory to which the path leads now.
func (d *discovery) listDirectory(ctx context.Context) error {
	if err := d.watcher.WatchListing(d.directory.Path, d.noteChange); err != nil {
		return err
	}
	entries, err := os.ReadDir(d.directory.Path)
	if err != nil {
		return err
	}
	present := map[string]bool{}
	for _, entry := range entries {
		if !entry.IsDir() && d.directory.matches(entry.Name()) {
			present[entry.Name()] = true
			d.addFile(ctx, entry.Name(), false)
		}
	}
	var problem string
	if len(present) == 0 {
		problem = "no name matches; the pattern has no braces, and subdirectories are ignored"
	}
	d.logListingProblem(problem)
	for _, file := range d.listFollowers() {
		if !present[filepath.Base(file.path)] {
			file.retryWake.Notify()
		}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for fileName := range d.unnamedFiles {
		if !present[fileName] {
			delete(d.unnamedFiles, fileName)
		}
	}
	return nil
}

func (d *discovery) getTenantName(fileName string) string {
	return d.directory.NamePrefix + strings.TrimSuffix(fileName, filepath.Ext(fileName))
}

func (d *discovery) addFile(ctx context.Context, fileName string, hasAppeared bool) {
	name, path := d.getTenantName(fileName), filepath.Join(d.directory.Path, fileName)
	if hasAppeared {
		if info, err := os.Stat(path); err != nil || info.IsDir() {
			return
		}
	}
	d.mutex.Lock()
	existing, wasUnnamed := d.followers[name], d.unnamedFiles[fileName]
	err, remedy := catalog.ValidateNewName(name), "rename the file, or add a symbolic link to it that has another name"
	if existing != nil && existing.path != path {
		err = failure.Errorf(failure.TenantExists, "tenant %s follows %s", name, existing.path)
	} else if err == nil && existing == nil && len(d.followers) >= d.maxFileCount {
		err, remedy = fmt.Errorf("the limit of open files allows %d databases", d.maxFileCount), "raise LimitNOFILE or `ulimit -Hn`, and restart the agent"
	}
	if delete(d.unnamedFiles, fileName); err != nil {
		d.unnamedFiles[fileName] = true
	}
	d.mutex.Unlock()
	switch {
	case err != nil && !wasUnnamed:
		d.options.Logger.Warn("the file is not being backed up", "file", path, "cause", err.Error()+"; "+remedy)
	case err != nil:
	case existing == nil:
		file := d.addFollower(name, path)
		d.running.Go(func() { d.runFollower(ctx, file) })
	case hasAppeared:
		existing.retryWake.Notify()
	}
}

func (d *discovery) runFollower(ctx context.Context, file *follower) {
	if err := file.run(ctx); err != nil {
		file.logger.Warn("cannot remove the spool of a removed file", "cause", err)
	}
	d.mutex.Lock()
	delete(d.followers, file.name)
	d.mutex.Unlock()
	d.noteChange(filepath.Base(file.path)) // It may have appeared again.
}
