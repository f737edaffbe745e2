package lastcopy

import (
	"path"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/nodelog"
)

// IsValidRecordCopy reports whether content is an intact copy of a register.
func IsValidRecordCopy(content []byte) bool { return decodeRevision(content) > 0 }

// DecodeIndex returns nil unless content is an intact copy of a stream index, and key is that of one.
func DecodeIndex(key string, content []byte) *pack.Index {
	if path.Base(getRegisterKey(key)) != "index" || !strings.Contains(key, "streams/") || !IsValidRecordCopy(content) {
		return nil
	}
	index, err := pack.DecodeIndex(content[registerHeaderSize : len(content)-chain.ChecksumSize])
	if err != nil {
		return nil
	}
	return &index
}

// TenantPosition is a position in the history of a tenant.
type TenantPosition struct {
	Tenant chain.TenantID
	chain.Position
}

// ListLogPositions reads the file at filePath, if that is a log file, up to its first invalid frame.
// It returns the transactions that consist of one frame, and the positions at which tenants were attached.
func ListLogPositions(files vfs.FS, filePath string) (commits, attachments []TenantPosition) {
	if !logFilePattern.MatchString(filePath) {
		return nil, nil
	}
	visitEntries(files, filePath, func(entry *nodelog.Entry) {
		if entry.Kind == nodelog.KindAttach {
			attachments = append(attachments, TenantPosition{entry.Tenant, entry.Head})
		} else if entry.Kind == nodelog.KindRecord && entry.Record.Part == 0 && entry.Record.Final {
			commits = append(commits, TenantPosition{entry.Tenant, entry.Record.Position})
		}
	})
	return commits, attachments
}
