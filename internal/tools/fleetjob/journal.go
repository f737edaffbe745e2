package fleetjob

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
)

const (
	byteOrderMark = "\ufeff"
	// journalPrefix starts the first line, and has the version of the format.
	journalPrefix = `{"bilberry_fleet_journal":1,`
)

// step names what an entry records.
type step string

const (
	// stepMarkPlanned precedes the creation of a mark, and fixes its txid. stepMarkFound replaces it if the mark exists.
	stepMarkPlanned step = "mark_planned"
	stepMarkFound   step = "mark_found"
	stepApplied     step = "applied"
	// stepUndoStarted has no tenant. The job cannot be resumed after it.
	stepUndoStarted step = "undo_started"
	stepUndone      step = "undone"
)

// header is the first line of a journal.
type header struct {
	Version int `json:"bilberry_fleet_journal"`
	Job
}

// entry is a later line.
type entry struct {
	Step   step   `json:"step"`
	Result Result `json:"result,omitzero"`
}

type entryKey struct {
	step   step
	tenant string
}

// Journal is a file of JSON lines that one process at a time appends to. It is safe for concurrent use.
// The zero Journal keeps its entries in memory.
type Journal struct {
	path string
	file vfs.File
	job  *Job

	mutex   sync.Mutex
	size    int64
	results map[entryKey]Result
	// separator ends a last line that lacks its line break.
	separator string
	// writeErr is set once a line may be torn, after which no other may follow.
	writeErr error
}

// OpenJournal locks and reads the journal at path. It creates no file: Begin does.
func OpenJournal(path string) (*Journal, error) {
	journal := &Journal{path: path}
	err := journal.openFile(os.O_RDWR)
	if errors.Is(err, os.ErrNotExist) {
		return journal, nil
	}
	if err == nil {
		err = journal.readLines()
	}
	if err != nil {
		return nil, errors.Join(err, journal.Close())
	}
	return journal, nil
}

func (j *Journal) openFile(flag int) (err error) {
	file, err := vfs.OS.OpenFile(j.path, flag)
	if err != nil {
		return failure.Errorf(failure.InvalidRequest, "journal: %w", err)
	}
	j.file = file
	if err := file.TryLock(); err != nil {
		return failure.Errorf(failure.Conflict, "another process uses the journal %s: %w", j.path, err)
	}
	return nil
}

// readLines ignores a torn last line, which the next write replaces.
func (j *Journal) readLines() error {
	size, err := j.file.Size()
	if err != nil {
		return err
	}
	start := make([]byte, min(size, int64(len(byteOrderMark+journalPrefix))))
	if _, err := io.ReadFull(io.NewSectionReader(j.file, 0, size), start); err != nil {
		return err
	}
	if start = bytes.TrimPrefix(start, []byte(byteOrderMark)); !bytes.HasPrefix([]byte(journalPrefix), start[:min(len(start), len(journalPrefix))]) {
		return failure.Errorf(failure.InvalidRequest, "%s exists, and is not a fleet journal of this release", j.path)
	}
	content, err := io.ReadAll(io.NewSectionReader(j.file, 0, size))
	if err != nil {
		return err
	}
	lineNumber := 0
	for line := range bytes.Lines(content) {
		lineNumber++
		isTerminated := bytes.HasSuffix(line, []byte("\n"))
		if err := j.parseLine(bytes.TrimSpace(bytes.TrimPrefix(line, []byte(byteOrderMark)))); err != nil && isTerminated {
			return failure.Errorf(failure.InvalidRequest, "line %d of the journal %s is damaged: %w", lineNumber, j.path, err)
		} else if err != nil {
			break
		}
		if j.size += int64(len(line)); !isTerminated {
			j.separator = "\n"
		}
	}
	return nil
}

func (j *Journal) parseLine(line []byte) (err error) {
	switch {
	case len(line) == 0:
	case j.job == nil:
		var first header
		if err = json.Unmarshal(line, &first); err == nil {
			j.job = &first.Job
		}
	default:
		var next entry
		if err = json.Unmarshal(line, &next); err == nil {
			j.addResult(next)
		}
	}
	return err
}

func (j *Journal) addResult(next entry) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.results == nil {
		j.results = map[entryKey]Result{}
	}
	j.results[entryKey{next.Step, next.Result.Name}] = next.Result
}

func (j *Journal) findResult(recorded step, tenant Tenant) (Result, bool) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	result, found := j.results[entryKey{recorded, tenant.Name}]
	return result, found
}

// GetJob returns the job of the journal, or nil before Begin.
func (j *Journal) GetJob() *Job { return j.job }

// Begin makes job that of an empty journal. It is durable on return.
func (j *Journal) Begin(job Job) error {
	if j.job = &job; j.path == "" {
		return nil
	}
	if j.file == nil {
		if err := j.openFile(os.O_RDWR | os.O_CREATE | os.O_EXCL); err != nil {
			return err
		}
	}
	if err := j.appendLine(header{Version: 1, Job: job}); err != nil {
		return err
	}
	return vfs.OS.Sync(filepath.Dir(j.path))
}

// record returns once the entry is durable.
func (j *Journal) record(recorded step, result Result) error {
	next := entry{recorded, result}
	if j.file != nil {
		if err := j.appendLine(next); err != nil {
			return err
		}
	}
	j.addResult(next)
	return nil
}

// errJournal stops a run.
var errJournal = errors.New("the journal could not be written")

func (j *Journal) appendLine(value any) error {
	line, err := json.Marshal(value)
	if err == nil {
		err = j.writeLine(line)
	}
	if err == nil {
		err = j.file.SyncData() // Concurrent calls share the flush, because it is outside the mutex.
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errJournal, err)
	}
	return nil
}

func (j *Journal) writeLine(line []byte) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.writeErr != nil {
		return j.writeErr
	}
	line = fmt.Appendf(nil, "%s%s\n", j.separator, line)
	if j.writeErr = j.file.Truncate(j.size); j.writeErr == nil {
		_, j.writeErr = j.file.WriteAt(line, j.size)
	}
	j.size, j.separator = j.size+int64(len(line)), ""
	return j.writeErr
}

// Close releases the file.
func (j *Journal) Close() error {
	if j.file == nil {
		return nil
	}
	return j.file.Close()
}
