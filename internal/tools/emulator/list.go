package emulator

import (
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"bilberry.dev/bilberry/internal/tools/emulator/diskstore"
)

const maxListKeyCount = 1000

// listEntry is an object or a common prefix. name includes the bucket.
type listEntry struct {
	name           string
	isCommonPrefix bool
	size           int64
	etag           string
	modified       time.Time
}

func newListEntry(name string, object *diskstore.Object) listEntry {
	return listEntry{name: name, size: object.Size(), etag: object.ETag, modified: object.Modified}
}

// getSuccessor returns the lowest name that follows everything that e stands for.
func (e listEntry) getSuccessor() string {
	if e.isCommonPrefix {
		return e.name + "\xff" // No UTF-8 key contains this byte.
	}
	return e.name + "\x00"
}

// listQuery selects entries. prefix and start include the bucket.
type listQuery struct {
	prefix, start, delimiter string
	limit                    int
	// staleAt, if not zero, is the past moment whose objects are listed.
	staleAt time.Time
}

// groupEntry replaces entry by its common prefix if it has one.
func (q listQuery) groupEntry(entry listEntry) listEntry {
	rest, hasPrefix := strings.CutPrefix(entry.name, q.prefix)
	if element, _, found := strings.Cut(rest, q.delimiter); hasPrefix && found && q.delimiter != "" {
		return listEntry{name: q.prefix + element + q.delimiter, isCommonPrefix: true}
	}
	return entry
}

func (x *exchange) parseListQuery() (listQuery, error) {
	limit, limitErr := strconv.Atoi(cmp.Or(x.query.Get("max-keys"), strconv.Itoa(maxListKeyCount)))
	token, tokenErr := base64.URLEncoding.DecodeString(x.query.Get("continuation-token"))
	if limitErr != nil || tokenErr != nil || limit < 0 {
		return listQuery{}, newS3Error(http.StatusBadRequest, "InvalidArgument", "max-keys or continuation-token is invalid")
	}
	query := listQuery{prefix: x.getName(x.key), delimiter: x.query.Get("delimiter"), limit: min(limit, maxListKeyCount)}
	previous := listEntry{name: x.getName(x.query.Get("start-after"))}
	if marker := cmp.Or(string(token), x.query.Get("marker")); marker != "" {
		previous = query.groupEntry(listEntry{name: x.getName(marker)})
	}
	query.start = max(query.prefix, previous.getSuccessor())
	if x.fault.name == FaultStaleListing {
		query.staleAt = x.server.readClock().Add(-x.fault.delay)
	}
	return query, nil
}

// listEntries returns more than query.limit entries if the listing is truncated.
func (s *service) listEntries(query listQuery) ([]listEntry, error) {
	var entries []listEntry
	err := s.objects.Scan(query.start, func(name string, object *diskstore.Object) string {
		if !strings.HasPrefix(name, query.prefix) || len(entries) > query.limit {
			return ""
		}
		entry := newListEntry(name, object)
		if query.staleAt.IsZero() || !entry.modified.After(query.staleAt) {
			entry = query.groupEntry(entry)
			entries = append(entries, entry)
		}
		return entry.getSuccessor()
	})
	if !query.staleAt.IsZero() {
		for _, entry := range s.deletions.listEntries(query.prefix, query.start, query.staleAt) {
			entries = append(entries, query.groupEntry(entry))
		}
		slices.SortFunc(entries, func(a, b listEntry) int { return strings.Compare(a.name, b.name) })
		entries = slices.CompactFunc(entries, func(a, b listEntry) bool { return a.name == b.name })
	}
	return entries, err
}

type listedObject struct {
	Key, LastModified, ETag string
	Size                    int64
}

type listedPrefix struct{ Prefix string }

// listResult has the fields of both ListObjects and ListObjectsV2.
type listResult struct {
	XMLName               xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ ListBucketResult"`
	Name, Prefix          string
	KeyCount, MaxKeys     int
	IsTruncated           bool
	Delimiter             string `xml:",omitempty"`
	EncodingType          string `xml:",omitempty"`
	NextMarker            string `xml:",omitempty"`
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listedObject
	CommonPrefixes        []listedPrefix
}

func (x *exchange) listObjects() error {
	query, err := x.parseListQuery()
	if err != nil {
		return err
	}
	entries, err := x.server.listEntries(query)
	if err != nil {
		return err
	}
	result := listResult{
		Name: x.bucket, Prefix: x.encodeKey(x.key), Delimiter: x.encodeKey(query.delimiter), EncodingType: x.query.Get("encoding-type"),
		KeyCount: min(len(entries), query.limit), MaxKeys: query.limit, IsTruncated: len(entries) > query.limit && query.limit > 0,
	}
	var key string
	for _, entry := range entries[:result.KeyCount] {
		key = strings.TrimPrefix(entry.name, x.getName(""))
		if entry.isCommonPrefix {
			result.CommonPrefixes = append(result.CommonPrefixes, listedPrefix{x.encodeKey(key)})
		} else {
			modified := entry.modified.Format("2006-01-02T15:04:05.000Z")
			result.Contents = append(result.Contents, listedObject{x.encodeKey(key), modified, entry.etag, entry.size})
		}
	}
	if result.IsTruncated {
		result.NextMarker, result.NextContinuationToken = x.encodeKey(key), base64.URLEncoding.EncodeToString([]byte(key))
	}
	return x.writeXML(http.StatusOK, result)
}

func (x *exchange) encodeKey(key string) string {
	if x.query.Get("encoding-type") == "url" {
		return url.QueryEscape(key)
	}
	return key
}
