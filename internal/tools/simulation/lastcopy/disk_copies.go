package lastcopy

import (
	"context"
	"encoding/binary"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/log/logfile"
	"bilberry.dev/bilberry/internal/log/nodelog"
	"bilberry.dev/bilberry/internal/sqlite/pagestore"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// The log layout is in log/logfile/doc.go. Package logfile cannot read
// it for the oracle, because it treats damage as the service chooses to.
const (
	logMagic             = "BBLF"
	logStartOffset       = 8
	logFileHeaderSize    = 24
	logFrameHeaderSize   = 12
	databaseHashFileName = pagestore.DatabaseFileName + ".hashes"
)

var (
	logFilePattern      = regexp.MustCompile(`/\d+\.log$`)
	databaseFilePattern = regexp.MustCompile(`/(database\.sqlite|pages-view-)[^/]*$`)
	tenantIDPattern     = regexp.MustCompile(`[0-9a-f]{32}`)
)

// diskScan finds the copies on one disk.
type diskScan struct {
	*knowledge
	files       vfs.FS
	copies      graph
	checkpoints map[chain.TenantID]chain.Txid
	// isPartial means that the scan may have missed a database, so that any record of a node's log may be needed.
	isPartial bool
}

// scanDisk returns the copies below directory. It works on a clone, since opening a database repairs it.
func (k *knowledge) scanDisk(disk *memfs.Disk, directory string) graph {
	clone := disk.Clone()
	scan := diskScan{
		knowledge: k, files: clone.NewProcess(nil), copies: graph{},
		checkpoints: map[chain.TenantID]chain.Txid{}, isPartial: directory != "/",
	}
	logs := map[string][]string{}
	for _, filePath := range clone.ListFiles() {
		switch {
		case !strings.HasPrefix(filePath, directory):
		case path.Base(filePath) == databaseHashFileName:
			scan.scanDatabase(path.Dir(filePath))
		case logFilePattern.MatchString(filePath):
			logs[path.Dir(filePath)] = append(logs[path.Dir(filePath)], filePath)
		}
	}
	for _, logDirectory := range slices.Sorted(maps.Keys(logs)) {
		scan.scanLog(logs[logDirectory], strings.Contains(logDirectory, "/replicas/"))
	}
	return scan.copies
}

func (s diskScan) scanDatabase(directory string) {
	var tenant chain.TenantID
	if tenant.UnmarshalText([]byte(tenantIDPattern.FindString(directory))) != nil {
		return
	}
	pages, err := pagestore.Open(directory, pagestore.Options{FS: s.files})
	if err != nil {
		return
	}
	defer pages.Close()
	// The absent pages of a sparse database, and of its views, are those of its base.
	var base point
	if hydration := pages.GetHydration(); hydration.AbsentCount > 0 {
		base = point{tenant, hydration.Base.Txid}
	}
	if position := pages.Position(); !s.contradictsStore(tenant, position) && pages.Verify(context.Background()) == nil {
		s.checkpoints[tenant] = max(s.checkpoints[tenant], position.Txid)
		s.copies.addEdge(base, point{tenant, position.Txid})
	}
	for _, name := range pages.SnapshotViewNames() {
		view, err := pages.OpenSnapshotView(name)
		if err != nil {
			continue
		}
		at := point{tenant, view.Position().Txid}
		if !s.isViewReleased(name, at) && !s.contradictsStore(tenant, view.Position()) {
			if err := checkSource(view); err == nil {
				s.copies.addDatabase(at)
			} else if failure.CodeOf(err) == failure.Unavailable && base != (point{}) {
				s.copies.addEdge(base, at)
			}
		}
		_ = view.Close() // It only releases a reference.
	}
}

// isViewReleased is false for the view of a pending generation, even if an earlier one has a snapshot of its txid.
func (s diskScan) isViewReleased(name string, at point) bool {
	owner := s.manifests[catalog.ManifestKey(at.tenant)]
	return s.snapshotted[at] && !slices.ContainsFunc(owner.Generations, func(generation manifest.Generation) bool {
		return generation.ID == name && generation.IsPending()
	})
}

func checkSource(source chain.PageSource) error {
	pages := make([]byte, int(source.Position().PageCount)*source.PageSize())
	err := source.ReadPages(context.Background(), 1, pages)
	if err == nil && chain.SumPages(1, pages, source.PageSize()) != source.Position().Checksum {
		return pagestore.ErrDamaged
	}
	return err
}

// scanLog adds the whole transactions of one log, whose files are in order.
func (s diskScan) scanLog(filePaths []string, isReplica bool) {
	// nextParts holds the txid and part that continue each tenant's unfinished transaction.
	type partID struct {
		txid chain.Txid
		part uint32
	}
	nextParts := map[chain.TenantID]partID{}
	for _, filePath := range filePaths {
		visitEntries(s.files, filePath, func(entry *nodelog.Entry) {
			record := &entry.Record
			if entry.Kind != nodelog.KindRecord || record.Part > 0 && nextParts[entry.Tenant] != (partID{record.Txid, record.Part}) {
				return
			}
			nextParts[entry.Tenant] = partID{record.Txid, record.Part + 1}
			at := point{entry.Tenant, record.Txid}
			if record.Final && !s.isRecordReleased(at, isReplica) && !s.contradictsStore(entry.Tenant, record.Position) {
				s.copies.addTransaction(at)
			}
		})
	}
}

func (s diskScan) isRecordReleased(at point, isReplica bool) bool {
	if isReplica {
		return s.published[at] || s.compacted[at]
	}
	checkpoint, hasDatabase := s.checkpoints[at.tenant]
	return s.compacted[at] && !s.isPartial && (!hasDatabase || at.txid <= checkpoint)
}

// visitEntries calls visit with each entry of a log file up to the first invalid frame.
func visitEntries(files vfs.FS, filePath string, visit func(*nodelog.Entry)) {
	file, err := vfs.Open(files, filePath)
	if err != nil {
		return
	}
	defer file.Close()
	buffer := make([]byte, logFileHeaderSize)
	if _, err := file.ReadAt(buffer, 0); err != nil || string(buffer[:len(logMagic)]) != logMagic {
		return
	}
	start := binary.BigEndian.Uint64(buffer[logStartOffset:])
	var entry nodelog.Entry
	for offset := int64(0); ; offset += int64(len(buffer)) {
		if _, err := file.ReadAt(buffer[:logFrameHeaderSize], logFileHeaderSize+offset); err != nil {
			return
		}
		size := logFrameHeaderSize + int(min(binary.BigEndian.Uint32(buffer), logfile.MaxPayloadSize))
		buffer = slices.Grow(buffer[:0], size)[:size]
		if _, err := file.ReadAt(buffer, logFileHeaderSize+offset); err != nil {
			return
		}
		payload, _, err := logfile.DecodeFrame(buffer, start+uint64(offset))
		if err != nil || nodelog.DecodeEntry(payload, &entry) != nil {
			return
		}
		visit(&entry)
	}
}
