package judge

import "strings"

// These functions classify storage keys by the table in docs/internals/format.md.

func isPackKey(key string) bool { return strings.Contains(key, "/packs/") }

func isStreamIndexKey(key string) bool {
	return strings.Contains(key, "streams/") && strings.Contains(key, "/index.")
}

// isRecordCopy reports whether key is one of the two copies of a manifest, archive, name binding or stream index.
func isRecordCopy(key string) bool {
	return strings.Contains(key, "/manifest") || strings.Contains(key, "/index.")
}

// isChainKey reports whether key is a snapshot chunk or segment of t or of an ancestor.
func (t *tenant) isChainKey(key string) bool {
	return strings.Contains(key, "/"+t.id+"/") && !isRecordCopy(key) || t.source != nil && t.source.isChainKey(key)
}

// isRegisterKey reports whether key is a copy of a mutable record that t may use.
func (t *tenant) isRegisterKey(key string) bool {
	return strings.Contains(key, "/"+t.id+"/manifest.") || strings.Contains(key, "names/"+t.name+"/index.") || isStreamIndexKey(key)
}

func (t *tenant) isArchiveKey(key string) bool {
	return strings.Contains(key, "/"+t.id+"/manifest-archives/")
}
